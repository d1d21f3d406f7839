# A pipelined log

## Problem

A lone offload passes four commits, and its wait grew by four syncs when every sync was delayed. Under load it grew by 8.5 to 9.4. Each commit waited in three queues:

1. The leader had at most two commits in flight.
2. MicroRaft sends a follower one request at a time, and the response waits for a sync.
3. Each node had one sync in progress, so an entry first waited for the rest of the previous one.

## Each change by itself

Twelve processes in four sites, 10 to 14 ms apart, on 8 cores of a shared machine, with an AOT cache and the laboratory's JVM options. A preloaded library sleeps before each sync.
The load is 300 offloads in 5 s from one origin. One run each, so differences under a fifth mean little. The commit pacer was already gone in every row.

| Wait p50; p99, ms | No delay | Syncs of 10 ms | Syncs of 40 ms | Syncs in sequence | 1,500 at once, 40 ms: p99 |
|---|---|---|---|---|---|
| Before | 41; 129 | 119; 157 | 418; 568 | 9.4 | 738 |
| 16 commits in flight | 39; 45 | 103; 121 | 281; 402 | 6.1 | 665 |
| Also pipelined appends | 38; 48 | 95; 121 | 286; 357 | 6.2 | 574 |
| **Also overlapping syncs** | 37; 41 | 77; **95** | 234; **240** | **4.9** | 451 |
| Also commits a 16th of their latency apart (rejected) | 40; 48 | 77; 89 | 237; 253 | 4.9 | 558 |
| A lone offload: the limit of this design | 36 | 80 | 198 | 4.1 | |

Pipelining alone gains little, since an early request only waits at the follower instead of at the leader. Overlapping syncs cannot work without it.

We expected a burst to use all 16 slots at once and then stand still, and so tried spacing the commits. It gained nothing.

**The fifth sync** was not the log's. We suspected announcements, and were wrong: it was [the report of a start](deferred-followers.md#the-fifth-sync).

**These syncs were sleeps,** which overlap perfectly, as the requests of a network disk do. A disk that serves them in turn loses by the last change.

### A disk with a limit on operations

Sites of five and six voters on virtual machines of 2 cores, each disk capped at 400 operations a second, with local submissions for 3 s. Each cell is the range of four runs, and the hosts' speeds vary by about 15%.

| Syncs that may overlap | 8 clients: per second | 64 clients: per second; p50; p99, ms |
|---|---|---|
| Always 16 | 169 to 206 | 499 to 574; 101 to 117; 191 to 224 |
| Always 1 | 210 to 279 | 771 to 810; 70 to 80; 139 to 170 |
| Adaptive, trying a second one after each lone sync | 186 to 200 | 636 to 687; 81 to 94; 164 to 237 |
| **Adaptive, trying it after every 16th** | 182 to 203 | 634 to 713; 87 to 93; 152 to 161 |

`OverlapLimit` lowers the limit for each overlapping sync that takes 1.5 times as long as a lone one, and raises it for each other. That recovers about half of the loss. That it keeps the gain on a disk that overlaps is tested only on virtual time: the first table predates it, and should be measured again.
The rest is not traced. The cap lets short bursts pass, which may look like overlap.


## Appends

| Option | Verdict |
|---|---|
| Build the requests in the adapter | It would repeat MicroRaft's handling of snapshots, batches and leadership checks |
| **Move the follower's next index for one call** | MicroRaft builds the request, and its timer still repeats everything unacknowledged |

A lost request shows as the failure of the next one. MicroRaft ignores that failure, and under steady load its timer never fires, so the leader sends everything again at once, and ignores the failures of the requests in between.
A follower that lacks more than 32 entries gets one request at a time, as before.

A leadership check would wait for the sync of the entries that it follows. The follower now answers it at once, with its durable index.

## Syncs

Appends are written in order, and up to 16 threads sync at once. Anything else, such as the replacement of the file, waits for them and runs alone.

A power loss can now tear several records, and keep a later one whole. The old reader took any record after an invalid one as proof of corruption.

| Option | Verdict |
|---|---|
| Accept damage in the last 16 records | A zeroed sector there would silently drop acknowledged entries |
| **Each record states the offset up to which the file was durable** | Exact, for 4 bytes a record. It is version 3 of the file |

Syncs finish in order for the log, although a later one covers the earlier writes. Linux reports a failed write to only one of the syncs on a descriptor, so a later success proves nothing alone.
The reverse remains: the later sync can take the error, and the earlier one succeed. The node then acknowledges one entry that it lacks, and stops at the error. That is the one stale disk which a site tolerates.

Three slow syncs in a row end a leadership. One stall now delays every sync that overlaps it, so only a sync that began after the last counted one ended counts again.
