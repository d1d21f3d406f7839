# Bids in time, and deadlines that follow them

## The problem

A bid promised capacity, and said only when the model would be loaded. Two outages followed, both foreseeable.

- A site gave every task to its best-fitting machine. Sixteen chats of 4,096 tokens went to one `llama-server`, while two idle ones stood beside it.
- The deadline of 9 s stopped a working task whatever its winner had bid. With cold models, chats then ran nowhere for 75 s.

[The protocol](../docs/protocol.md#restore-queues) describes today's rules.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Who knows a restore's cost? | The task, as `restore_ms`. The `openai` adapter measures its server's prefill rate over whole busy periods, so that concurrent prefills do not inflate it | The node: it times a chat's first restore when that is still empty. A cost for each model: chats differ by a factor of 100 |
| How does a guest's origin learn it? | In the checkpoint, which already crosses every leader and failover | A field of the status, which the origin would have to keep beside its row |
| A task that reports none | A chat counts 100 ms in the choice of a device, and nothing in a bid | Counting it in bids: a shed of 200 cheap chats would be refused for a guess |
| Who orders the restores? | The worker, once the model is loaded and the state has arrived | The leader: each turn would cost a round trip, and a large transfer would hold up the prefills |
| When does a turn leave the leader's queue? | When the task is ready, by its worker's report | By the estimate: errors would add up |
| The deadline for a slow winner | Twice its bid. The cutover still comes as soon as it is prepared | The bid itself: any error forces the cutover |
| A load that the winner has never done | The origin announces what it has measured | The former guess of 10 s, which names 20 s for a load of 83 |

We built only the chosen ones.

## Sixteen chats on `llama-server`

Two sites of three machines, 30 ms apart, all on 8 cores of a shared host. Each server has one thread and a model with random weights that prefills 4,096 tokens in 2.0 to 3.0 s.
Sixteen clients stream through the gateway. A pause is the longest time between two tokens at a client. One run each; every reply was intact.

| Build | Request | Server's batch | Placed | Forced | Longest pause, s | Last cutover, s |
|---|---|---|---|---|---|---|
| Before (287f2f80) | Shed | 256 | 16, on one machine | 12 | 26.1 | 9.0 |
| Queues | Shed | 2,048 | 9 | 0 | 3.0 | 8.8 |
| Queues | Shed | 256 | 9 | 0 | 3.1 | 8.3 |
| Queues | Offloads | 256 | 16 | 0 | 6.6 | 18.0 |
| **Also: a long restore waits for the previous cutover** | Shed | 256 | 6 | 0 | **0.51** | 6.7 |
| | Offloads | 2,048 | 16 | 0 | **1.53** | 17.7 |

We first blamed the pauses of 3 s on the server's batch size, and were wrong. Its default of 2,048 does stall the running chats for about 1.3 s, but 256 changed nothing.
The last chat of each machine paused for only 0.3 to 0.5 s, which pointed to the next restore: it began as soon as a task was prepared, and the server put that task's first request behind it.
The simulator could not show this, since its prefills share a machine equally. The wait costs about 0.4 s for each turn, and so this shed three of its nine tasks.

`tools/measure/move-chats` repeats the last row. At 78fffb45, with prefills of 2.2 to 2.9 s, all 16 moved, none forced, and the longest pause was 1.43 s.

## In the simulator

Seed 1, 120 sites and 3,000 requests, 90 s of idle time, one run each. No run had a violation.

| | Cold models: before | After | 97% full: before | After |
|---|---|---|---|---|
| Service gap p99; maximum | 74.7 s; 80.8 s | **36 ms**; 82.1 s | 33.9 s; 76.0 s | **38 ms**; 64 ms |
| Forced cutovers | 368 | 10 | 5 | 0 |
| Task-seconds without service in moves | 9,923 | 379 | 345 | 11 |
| Source release p99 | 9.3 s | 85.6 s | 9.0 s | 25.9 s |
| Placed share | 99.2% | 99.3% | 94.0% | 93.4% |
| Wait p99, ms | 178 | 179 | 353 | 300 |

The cold city has 50 models and no cache. Six of its offloaded tasks still had gaps of 22 to 82 s. All stopped before 9 s, two even before their offloads, so we infer that making room forced them.
The later release is the price: a source keeps its capacity for as long as its winner loads. A shed does not pay it, and passes over such tasks instead.

At 78fffb45, the cold city had a gap p99 of 35 ms (maximum 85 s), 6 forced cutovers and a share of 98.9%. The full one had 40 ms, none forced and 95.2%. Their times to ready had a p99 of 85 and 25 s; we did not keep the source release.

On `metro-small`, the last task was ready after 3.7 s, against 4.1 at 287f2f80, and the source release p99 was 2.6 s against 3.0. That is little, and the two builds also differ in their voters.
The chats now use every machine of a site that has room. The busiest got 63,000 tokens, which is 4 s at its rate. Sites still differ by a factor of two, since a site is avoided only from a queue of 2 s.

## Transfers

A state's bottleneck is its source's uplink, which no bidder knows. So the origin adds the transfer to the winning bid, from the bytes of its open moves and the declared `uplink_mbps`.
A shed is decided by that estimate. A deadline needs a bound instead, since no measurement precedes the first answer, and a declared 1,000 Mbit/s can have 20 left.

Our first bound was 64 times the bytes ahead. In `SlowTransferTest`, 40 states of 1 MiB leave through 20 of a declared 1,000 Mbit/s, and it forced 12 of them, with gaps of up to 6 s:
the stores do not send in the order of the awards, so one of the first can be last. The bound now counts every move in negotiation too, and none is forced.

## No estimate bounds a transfer

The next bound added one frame for each round trip. At full size, three states of 0.7 to 1.7 MB still missed it, on a stalled winner, and their tasks ran nowhere for up to 26 s.
Twice a reported prefill failed likewise, with a pause of 16 s. In both cases the stop shortened nothing: the task waited for the same bytes or tokens, only without results.

| Option | Verdict |
|---|---|
| A larger factor | Argued only. The third, and a slower machine beats it |
| Extend the deadline while the transfer progresses | Argued only. The first answer would no longer name it |
| 600 s for an offload or a watermark whose state travels, or whose restores take over 0.4 s | Built in 06cff38a, and reverted |
| **Keep the bounds, and [repair the window](state-congestion.md#a-stalled-winner)** | Chosen |

With 600 s, 1 MiB over 0.5 of a declared 1,000 Mbit/s, and a prefill of 2 s that takes 14, both moved unforced in the simulator, with gaps under 0.5 and 0.1 s. It also deleted two bounds.
But it gave up the 9 s for nearly every chat and tracker, although their winners could meet it. A hung winner would keep an overloaded source for 10 minutes, and `source_release_late` could no longer fail for them.
The two cases stay as tests that are expected to fail. With the bounds, and before the window's repair, a full-size run on calmer hosts had a longest gap of 0.9 s, and released every source within 9.8 s.

## A shed measures its uplink

A shed must release its sources within 10 s, so it has to know the rate before it answers. Nothing crosses the uplink before its own states do.
So it places at once only the first state, and as many as would leave in time at 1/64 of the declared uplink. The other winners keep their holds.
A store whose moves wait for the link reports their rate with each tick. Further states are placed as soon as they fit half of the site's sum, and after 0.9 s the rest are judged by the whole sum,
or by the declared uplink if nothing waits for the link.

| Option | Verdict |
|---|---|
| A train of probe packets | Argued only. A shaper's burst passes it at the line's rate |
| Count the preparations that have ended | Argued only. Over 20 Mbit/s, three machines finish their first MiB after 1.3 s |
| Wait before the negotiation, without holds | Argued only. A bid then has 0.3 s |

In `SlowTransferTest`, 40 states of 1 MiB are shed over 20 Mbit/s that is declared as 20, 40 or 1,000. Each places 17, none forced, with gaps of 23 ms, and releases the last source after 7.6 s.
The answer takes 0.96 s. With a true declaration, 18 were placed before.

## What is open

- **A shed judges its first state by the declared uplink**, and forces a winner that misses its bid. It cannot both release its source in 10 s and wait.
- **A refused task of a shed is not replaced.** The plan ranks the quickest first, so a replacement would cost more and meet the same queues. Only another model's task could gain.
- **A move for latency is forced at 9 s.** Its task's results are already too late, and waiting would need a new exception in the checker.
- A submission's context is in its opaque parameters, so its prefill takes no turn and is in no bid.
- A bid is revised only when its load ends. A hold lasts one round trip, so a shorter queue would seldom arrive in time.
- A watermark stops the commands that cannot be prepared as fast as its window allows; only drains and returns take turns.
- The leader does not know that loads on one disk slow each other down. The factor of two has to cover that.
