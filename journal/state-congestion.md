# States on a congested uplink

## The problem

Two outages needed no fault, only an uplink with less room than its site had declared. Both were measured on 12 real nodes: one origin offloads its tasks to three hosts in 10 s,
and `tc` gives each site one FIFO of 50 ms.

- **50 states of 1 MiB, 20 Mbit/s.** A fetch asked again after 400 ms without a chunk, and the sender wrote every requested chunk again, behind the copies that were still in its socket.
  After four timeouts the fetch discarded what it had. The link was full of duplicates, and most tasks ran nowhere after 110 s.
- **720 states of 4 KiB, 5 Mbit/s.** A small state travels in prepares, confirms and statuses, on the connection of bids. Each lease renewal also listed every state: 8 Mbit/s for 240 tasks.
  Bids missed their deadline, and leases expired.

## Options

| Option | Verdict |
|---|---|
| Wait until the socket is writable | Argued only. The kernel's buffer grows to megabytes, which is seconds on such a link. It also says nothing about the uplink's queue, which all of a site's connections share |
| Treat states over 256 bytes as blobs | Argued only. Each would then need six syncs and two more round trips in its gap, on every link |
| A connection of its own for messages with a state | Argued only. A bid would still wait in the uplink's queue, and envelopes that overtake each other count as stale |
| **A window that follows the round trip** (`CongestionWindow`) | Chosen. It needs only acknowledgements, so the simulator runs the same code, and the state store uses it too |

The window is multiplied by (target round trip ÷ measured one) in each round trip, and gains one frame. The added frame makes senders converge to equal shares. The target is the
shortest round trip seen, plus 10 ms or a quarter. Every 4 s a congested window shrinks to a quarter for two round trips, to measure that shortest one again.

`BlobSender` uses it for chunks, which the receiver now acknowledges, and leaves chunks in flight out of a repeated request. `InlineStateQueue` uses it for a leader's messages that contain a state.
Their acknowledgement is the envelope's echo, so no field was added. A renewal that does not fit leaves without its states, and a waiting prepare or confirm commits its hold at once.

## The window alone

`CongestionWindowTest`: senders with frames of 8 KiB that always have data, on virtual time, over 40 s.

| Mbit/s; round trip + jitter, ms; senders | Utilization | Queue p50; p99, ms |
|---|---|---|
| 5; 10; 1 | 99% | 16; 29 |
| 20; 12; 3 | 100% | 21; 27 |
| 100; 12; 24 | 100% | 31; 38 |
| 100; 100; 3 | 95% | 27; 42 |
| 100; 40 + 10; 3 | 97% | 9; 15 |
| 1,000; 40 + 1; 6 | 98% | 10; 14 |

| Change, in the row with 24 senders | Queue p99, ms |
|---|---|
| First version: 128 KiB at the start, and growth as soon as a probe's first frame is acknowledged | 130 |
| The probe lasts two round trips, so that the queue has drained | 82 |
| Three frames at the start | 38 |

Those senders probe at the same moments. The voters of a real site do not, since each uses its monotonic clock, so each takes a part of the others' queue for distance.
That error grew with each probe. In one run of `NarrowUplinkTest` the queue stayed between 47 and 179 ms for 3 s, and all 20 tasks moved back for their latency limit. The shortest round trip now spans three probe intervals.

## Real processes

Single runs on 4 or 8 cores of a shared 32-core host, with the installed JVM options of release 0.5.0.

| 50 states of 1 MiB, 20 Mbit/s | Not ready after 110 s | Last start | Gap p99 | Bytes sent per byte of state |
|---|---|---|---|---|
| Release 0.5.0 | 38 | | over 110 s | 5.7 |
| The first window | 0 | 42 s | 27 s | 2.0 |

| 720 states of 4 KiB, 5 Mbit/s, packets of 1,500 bytes | Placed | Lease expiries | Wait p99 | Gap p99 |
|---|---|---|---|---|
| Release 0.5.0 | 379 | 335 | 1,538 ms | 4,926 ms |
| With the queue | 720 | 0 | 271 ms | 228 ms |

## A shorter queue for the state store

In the simulated `metro-small`, bids waited behind the stores' 10 ms on two legs. Two seeds, or one where a cell has one figure; `narrow-rewritten` has 150 states that change wholly, over 100 Mbit/s.

| The stores' target; frames of its own for a stopped task | `metro-small`: wait p99; gap p99, ms | `narrow-rewritten`: gap p99, ms |
|---|---|---|
| 10 ms; 1 | 136, 133; 57, 55 | 1,420 |
| 5 ms; 1 | 126; 50 | |
| 3 ms; 1 | 130; 49 | |
| 5 ms, but 10 for a stopped task; 1 | 122, 119; 53, 50 | 1,236 |
| **5 ms; 3** | 127; 59 | 564, 774 |

- The differences between the last four rows of `metro-small` are about those between seeds.
- The long gaps were of whichever machine starved. A sender's share is its frames divided by (queue - its target), so an error of 2 ms in one base round trip takes most of another's share. Three frames make that a third as steep.
- A pause of either process looks like a queue, after which the window grew by a quarter in each round trip. It now doubles while the queue is empty, up to a quarter of its peak.
- Within a site the smallest frame is 32 KiB. The delay there is a busy processor's, and frames of 8 KiB added to its load.

## A slow machine is no full uplink

At full size, states of 1.4 to 15 MB left slow machines at one frame in each round trip, and their tasks were stopped at the deadline. The window shrinks for any delay, but only a queue gets shorter by that.

| The delay | How the store tells it from a queue | By itself |
|---|---|---|
| A process waits for a core | Each end subtracts the time since the kernel received the frame, less what its store's thread computed meanwhile, which is a real queue | With the next row, `SlowMachineTransferTest` moves six states of 8 MiB in 2.3 s from machines that run for 10 ms in each 100, with gaps of up to 115 ms |
| One pause, of any cause | It delays only the frames in flight. A delay counts once a frame that was sent after its first sign has it too | Not measured by itself |
| A hypervisor stalls the kernel too | The store measures how late its own timers are, and adds that to its target while the window is under 512 KiB | Stalls of 0 to 80 ms at each wake-up, 8 MiB: 54 s became 1.5 at 1 Gbit/s, and 40 became 4.4 at 20 Mbit/s. There the longest queue grew from 33 to 99 ms |

- **We took the first two rows for the whole fix.** The next full-size run lost up to 60% of some hosts to their hypervisor, and 167 offloads took 9 to 43 s, one with 2.2 MB in 30 s. The third row has not run at that size.
- The round trips within the site would have been free evidence of a slow machine. They end before its next stall, so they would miss most of them (argued only).
- A window for each path was not built: a slow peer's waits no longer count, and neither do [its stalls](#a-stalled-winner).
- An offload's deadline then also held for a window of one frame. That [was not enough either](timed-bids.md#no-estimate-bounds-a-transfer).
- Link emulation on one host counted a frame's delay from its send, which hid a real queue. The state store's connections now use the kernel's arrival time there too.

## A stalled winner

In the last full-size run, the three gaps of tasks that were stopped at their deadline (3.9, 4.2 and 26 s) all had a winner on the host that lost 75% to its hypervisor.
Their states had 0.7 to 1.7 MB. Other machines sent about 1 MB/s over uplinks of 3 to 8 Gbit/s, and released their sources after 10 to 19 s.
The run's 41 late starts were no matter of states: all were at winners whose leader changed.

On virtual time, one machine moves 12 states of 4 MiB to 8 winners, one every 100 ms, over 6 Gbit/s and 40 ms. Without stalls that ends after 1.3 s.
A stolen machine stops for random periods of a cycle of 60 ms. The figures are the end in seconds, as the median and the worst of 20 seeds.
The last column is the queue's p99 in ms with 150 states over 100 Mbit/s, where every machine loses 25%.

| | One winner waits up to 150 ms at each wake-up | One winner loses 75% | All lose 25% | The source loses 50% | Queue |
|---|---|---|---|---|---|
| Before | 41; 64 | 7.0; 11.2 | 3.0; 5.9 | 4.3; 8.0 | 70 |
| Replies state their machine's stalls, and no stall counts toward a new path's base | 2.2; 4.6 | 2.3; 5.4 | 2.1; 3.8 | 3.3; 4.9 | 115 |
| And frames to a stalled peer count only against that peer | 1.9; 3.9 | 2.1; 4.9 | 2.2; 3.2 | 3.3; 4.9 | 145 |
| And a stalled window doubles while the queue is empty | 1.9; 3.9 | 2.0; 3.7 | 2.1; 4.0 | 3.1; 5.0 | 179 |
| **The second row, with stalls tolerated up to 5 ms of the declared uplink** instead of 512 KiB | 1.5; 5.3 | 1.5; 3.6 | 1.4; 1.9 | 1.4; 2.1 | 25 |

Without stalls, the chosen row changes no figure. Its cost is on a link that has far less than it declares and whose machines all stall: 20 of 1,000 Mbit/s had a queue of about 250 ms with the second row, against 112.

- **We first tried to tell stalls from a queue by the delays alone.** Doubling whenever the queue is empty, and shrinking only after 200 ms without an empty queue, cut 9 to 15 s to 1.4 to 5.4.
  But on a link that is really full and empties between turns, the longest gap of states that change wholly grew from 0.4 s to 0.6 to 1.4.
- **A new path's base round trip** is its first sample less the queue that the other paths see. A stall in that estimate made the base too short, which looks like a queue that never drains.
  Taking the least delay of the last 200 ms instead tripled the queue on a clean narrow link, from 13 to 37 ms.
- **A busy store's timers are late too.** With the larger limit, that let the window of `trackers` fill the receivers' queues, and final states waited behind them. Its gap p99 was 220, 127 and 168 ms.
  A store whose thread computes for over a quarter of the time now reports no stall: 105 and 111 ms, against 121 before all of this. The last five runs alternated, on 8 cores.
- None of this has run on starved hosts at full size.

## The first second of a burst

Several machines quadrupled their windows at once, and bids waited behind the overshoot. The simulated `metro-small`, seeds 1 and 2:

| A working task's window, until it first meets a queue | Wait p99, ms | Gap p99, ms |
|---|---|---|
| Quadruples while the queue is empty, and else doubles | 148, 152 | 63, 51 |
| Doubles | 125 | 56 |
| Doubles only while the queue is empty | 128, 116 | 46, 42 |
| **The same, and the first delay counts at once** | 112, 112 | 44, 43 |

A stopped task's window still quadruples. The sources were released as soon in each row.

## Turns at the uplink

A state that changes wholly travels in its gap: 84 ms for 1 MiB at 100 Mbit/s. Each machine stopped one task at a time, so three machines tripled that, and the p99 was 633 ms.

| Option | Verdict |
|---|---|
| A machine waits for an empty queue | Argued only: all see it at once |
| The leader spaces its stops by the declared uplink | Argued only: it knows neither the remainder nor the real rate |
| **One turn for the site, from its leader's store** (`UplinkTurns`) | Chosen. Only a remainder of over two windows on a full link asks for it |

| 150 such states, stores on virtual time: gap p50; maximum, ms; bytes per byte | 3 machines | 24 machines |
|---|---|---|
| Turns | 97; 183; 1.02 | 128; 906; 1.17 |
| And the copy that finds the link's rate ends once it has | 96; 150; 1.01 | 128; 357; 1.04 |

On real processes the p99 fell from 633 to 171 ms. With 24 machines, each window has been idle for seconds by its next turn, and starts again.

## Wrong guesses

- **The round trip of the latency estimator.** It subtracts the peer's delay, and under link emulation the wait in a real queue counts as that. The window saw no queue, and grew to 160 KB on a link
  that holds 7 KB. It now uses the whole time from the send to the echo. A peer of release 0.5.0 echoes only with its next message, so states to it bypass the window.
- **A probe as the request for an acknowledgement.** Probes are the samples that decide whether a site is within a latency limit, and these would have met the longest queue. The receiver sends an empty envelope instead.
- **Whole chunks as the window's unit.** Each voter then keeps several chunks in the queue. In `NarrowUplinkTest` it reached 654 ms, and offloads were refused for latency. With a unit of 8 KiB, which one chunk may overdraw, it reaches 305 ms once, at the start.
- **The small-state outage was all ours.** With the window in place, 52% of the offloads were still refused. `ss` showed sockets with 500 KB unsent and nothing in flight. On loopback, TCP sees no distance and hands `tc` packets of up to 64 KB.
  A FIFO of 50 ms at 5 Mbit/s holds 31 KB, so it drops such a packet at every try, for ever. A router sees packets of 1,500 bytes. `ip link set lo gso_max_segs 1` gives the test those.

- **Doubling is fast enough on an idle link.** A last state over an idle link of 80 ms took so many round trips that its task's gap was 503 ms (`SlowLinkUpdateTest`). The window now quadruples until it first meets a queue.
  Quadrupling after each probe too raised the queue's p99 from 38 to 64 ms with 24 senders.

## What it does not fix

The 9 s deadline still stops tasks whose states are queued, and a prepared move still sends a whole state twice. Both need transfers of changes only, which [the state store](state-store.md) has.
