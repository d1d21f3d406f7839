# An overloaded leader keeps its tasks

## Problem

`metro` on 640 cores lost [7,765 and 14,020 tasks](full-size-runs.md) to expired leases, and a shed of 3,000 [gateway streams](gateway-token-path.md#3000-moves-in-a-real-city) stopped all 10,000.
Each time a site had many terms in a few seconds. We had guessed that followers depose a saturated leader, and had lengthened their timeouts.

## The trace

Two reproductions, with a temporary thread in each node that sampled the event loop's stack whenever a timer was 40 ms late, and logged why each term ended.

| | Setup | Outcome |
|---|---|---|
| Gateway | `tools/measure/gateway-load city 10000` on 12 cores | 13 terms in 50 s, and every model server killed |
| Slow site | 5 sites of 6 machines on 8 cores. All machines of the origin, which has 2,400 tasks, run for 20 ms in 100, and it gets 4,000 requests in 4 s | 1,931 tasks stopped |

The guess was wrong: most terms ended because **the leader gave them up**.

1. **A tick that outlasts its interval runs before every input.** Each input first ran the due timers, and the next tick was due 100 ms after the start of the last. With a tick of 150 ms,
   each of the hundreds of frames that one poll had read cost a tick, and nothing was flushed in between. Leaders stalled for 4, 12, 20, 45 and 54 s.
2. **A new leader's ticks are that long.** Its workers have not reported, so it tried 1,000 tasks on every other machine in each tick. For each claim of a pending task, it also removed
   every task from every machine in a projection, although an unavailable machine fits nothing.
3. **A stalled leader looked half connected.** A worker that misses a renewal probes its leader, and after 400 ms has a follower ask for the leadership. The leader obeyed as soon as it woke.
   The limit of one transfer in 30 s is each node's own, so six voters took turns.
4. **A renewal took five passes of the leader's loop**: the report, the tick, the outputs before it, a confirmation, and the flush. A new leader's notice also waited for its first commit.

The first transfer was that of [a starved leader](slow-machines.md), which is right on a machine of its own. The rest followed from it.

## Options

| Option | Verdict |
|---|---|
| Lower counts of work for each tick or batch | A step costs from 5 µs to 5 ms, by the processor, the compiler and the ledger |
| The controller on a thread of its own | Not built. The leases are part of its state, so they would still wait, or need locks. Every commit would gain two thread switches |
| Voters renew worker leases, as witnesses do for sites | Not built. The leader would have to commit a revocation before it restarts a dead machine's tasks. It would also cover a leader that pauses for over 2 s |
| **Time slices, a queue for each kind of input, and lease extensions** | Chosen |

## Design

- **Time slices.** Inputs, timers, requests, negotiations and retries each stop after 10 ms, and the loop then polls its sockets. Ticks get at most half of the time.
  An input runs at once unless its slice is used up, so a leader with time to spare behaves as before.
- **Queues.** Workers, other sites and clients take turns, so a new leader's retries delay no report. An envelope with a site lease overtakes the others once they wait for 200 ms.
  An input is dropped after 2 s, like a lost frame.
- **Admission.** While replies wait for over two slices, the window shrinks to its minimum. That signal needs no finished request, whereas the window starts at 1,024 and learns only from answers.
- **Extensions.** A worker with under 2 s of a lease left asks at each tick. The leader answers outside the controller's inputs and outputs, after one confirmation by a quorum.
  Nothing is sent while renewals are on time.
- **Transfers.** A leader hands over for a lost link only if the requests outlast twice its own longest stall. It ignores signs of a one-way uplink while it is saturated.

**An extension must not revive a lease.** It overtakes commands, and so has no sequence number. After a lease had ended and the leader had restarted a task elsewhere,
it would let a delayed start run that task again. So a worker applies it only to leases that have not ended, and no leader can have taken those for over.

**The first version had three further defects**, which an outside check found by reading and then repeated in the simulator. Each was an old argument that "within one lease" something must have happened.

| Argument | With unlimited extensions | Now |
|---|---|---|
| After 3 s without a command, no delayed one can start anything, so a worker forgets their order | A delayed start ran a task twice | It forgets the order only once its lease has ended |
| Within one lease, each worker reports to a reconciling leader or stops | A forgotten execution ran on | No extension during a reconciliation |
| A running task's states reach the ledger | A crash lost 11.5 s, with no error | A worker asks only while its last grant lasts, so extensions add at most 3 s |

The simulator's tasks take no time, so it never ended a slice. `SimulatedNode.setStepNanos` now charges each step of sliced work, which `OverloadedLeaderTest` uses.

## The second flood

With all of that, the gateway's reproduction still lost every server. Most samples of its stalls were now in parsing and validating requests, which precede the queues.

| Source | Change |
|---|---|
| Each of 21 forwarders repeated up to 128 calls in 25 ms, once they were 400 ms old | One a tick, until the leader answers a later call or the connection closes. As in TCP, that tells a loss from a delay |
| Each of 10,000 waiting conversations repeated its `PUT` every second | A gateway has at most 256 open |
| Each shed of 30 tasks ranked all 10,000 | Sheds share a ranking once they exceed the budget for scans |
| Recoveries of all pending tasks ran in one tick | They run in time slices |
| Starved leaders still handed over every 2 s | A saturated leader that got its leadership by a transfer keeps it for 30 s |

## Results

One run each, on cores of their own on a busy virtual machine, with the compact JVM profile. The changes of one row were not measured apart.

| Slow site | Tasks stopped | `unknown` | Placed | Transfers |
|---|---|---|---|---|
| Before | 1,931 | 1,069 | 24% | Not logged |
| Time slices, queues and extensions | 394, of the new leader's own machine | 686 | 26% | 1 |
| Also the rules for transfers, the earlier notice and the admission signal | **0** | **0** | 32% | 0 |

The Java client refused 2,196 and 2,701 calls in the last two rows. The origin's event loop had a sixth of a core.

| Gateway | Outcome |
|---|---|
| Before: 10,000 streams on 12 cores | No stream began, and leaders stalled for up to 54 s |
| The first changes | No stream began. Stalls of up to 2.8 s, and 16,374 executions stopped by their leases |
| All changes: 5,000 streams on 8 cores, of which 1,500 moved in 10 s | **All moved, and none failed.** One transfer, and stalls of up to 0.6 s |

In the last run the six cores of the nodes, adapters, servers and clients were saturated. Tokens were 2.9 s late at p99 during the moves, and a move paused its stream for 7 s at the median.

A [full-size run](where-the-time-goes.md) of `metro` with the first changes lost 3 leases, on hosts whose hypervisors took a median of 13% of their time. Many other changes were in that build.
A later `metro-faults`, with all of these changes, lost no lease and had no `unknown`. Neither the 10,000 streams nor the [tenfold overload](one-limiter.md) has run on them.

## The client's false refusals

`herding` has 75 calls a site in 200 ms, and once had 172 refused unsent. By the code, a stall of the caller is enough: it stretches the burst past 200 ms, and makes both the site and a ping look late.
We did not repeat that run. As in 0.5.0, a gap between calls now counts as at most 5 ms. A call is also refused only after 1 s, when the site's own queue would refuse it, instead of 500 ms.

## Left open

- **A single step is not sliced**: a takeover's copy of the ledger, one envelope, one ranking, or a shutdown's moves. On a starved machine those took up to 0.7 s.
- **A busy and starved leader is not found.** At full size, one that waited for a core 69% of the time kept its leadership. The ratio of processor time to elapsed time within a slice would show it.
- Past the rate at which refusals alone saturate a leader, the clients' queue is served oldest first, so most answers are late.
