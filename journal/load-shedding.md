# Shedding on measured load

## The problem

Admission and shedding knew only declared slots, memory and uplink. A `llama-server` whose requests queued for 29 s sat at a site that showed 1 of 360 slots in use, and nothing moved.

## What makes it hard

- The load belongs to the tasks. A jam's cameras are as heavy at their new site, and their old server looks healthy as soon as they have left.
- The metric that servers have is a queue's length. It is 0 up to saturation, and then grows without bound. So it says neither how much room there is, nor how many tasks must go.
- A queue stays long for seconds after its cause has left.

## Options

`LoadSheddingTest` simulates 16 cameras on one server, of which it can carry 10 in a jam, and a second site. The cooldown is 10 s. Each row lacks one mechanism of the last.

| Design | Moves in the first 10 s: utilization; queue | In the next 10 minutes of the jam |
|---|---|---|
| Two thresholds only: the limit ends with the overload | 8; 8 | 800; 800 |
| A cut whenever the load is high, even if it falls fast | 8; 12 | 0; 16 |
| A fixed 30 s before the next try | 8; 8 | 0; 36 |
| A failed try is cut like a new overload | 8; 8 | 0; 34 |
| **A task limit for each server, run like a congestion window** | 8; 8 | 0; 12 |

So hysteresis on the load alone does nothing against oscillation. The memory has to be a number of tasks.
With a queue, the only way to learn that a jam is over is to try one more task. The 12 moves are 2 returns that stayed, and tries at growing intervals.

## On real processes

`tools/measure/shed-on-load` runs the same jam on six nodes and four cores, with a queue that Prometheus's format exports. In one run, eight cameras had moved after 2.2 s, and the last late frame came after 3.5 s.
The next 100 s had six moves: two returns that stayed, and one failed try of two cameras, which made 144 frames late. All were back 36 s after the jam.

A stock `llama-server` with two slots got four chats, and `llamacpp:requests_deferred` as its metric. The two that queued moved, and had their first token after 1.9 s. The replies ahead of them took over 13 s.

## Where the limit lives

The worker computes it, and reports it with the server's status. The leader only compares it with the ledger's count, in admission and in `LoadShedder`.
So there is no new stored row, a new leader has no code of its own, and the limit ends with the server that it describes. In the leader, each failover would have let all tasks return at once.

A shed reuses the cause `watermark`, which every release honors as a background move. A cause of its own would have needed the same rules in five places.

## Left open

- The limit counts tasks, not their weights. One heavy camera among light ones is not singled out. That needs a load for each task.
- A server that has never been overloaded has no limit, so two servers can shed onto the same third, which then sheds in turn. Predicting a limit from a low load was rejected: with a metric that has an offset, such as a latency, a server would never get its second task.
- A task does not move between two devices of one machine.
