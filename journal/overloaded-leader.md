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

The simulator's tasks take no time, so it never ended a slice. `SimulatedNode.setStepNanos` now charges each step of sliced work, which `OverloadedLeaderTest` uses.
