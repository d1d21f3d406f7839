# What the fixes of release 0.5.0 cost

`herding` on 360 processes and 32 AMD EPYC cores, alternating 60af2bd4 (0.4.0) and a4213143, with `edgebid bench --ready-timeout-s 0`. No run had a violation.

| Run | Commit | Wait p50, ms | p99 | Placed share | Time that the virtual cores waited for the host's, s |
|---|---|---|---|---|---|
| 1 | 60af2bd4 | 679 | 873 | 100.0% | 721 |
| 2 | a4213143 | 1,005 | 1,453 | 93.2% | 1,056 |
| 3 | 60af2bd4 | 671 | 946 | 99.6% | 664 |
| 4 | a4213143 | 485 | 696 | 100.0% | 247 |
| 5 | 60af2bd4 | 500 | 672 | 100.0% | 264 |
| 6 | a4213143 | 403 | 619 | 100.0% | 211 |

The host was noisy, and the wait follows its contention, so these runs show neither a cost nor a gain. Run 2 is untraced: contention may explain it, or the new code may suffer more from it.

The same on a quiet host, with f3e20b46. A first pair of runs was ended by too short a timeout before its report. The others placed 100.0% and had no violation.

| Run | Commit | Wait p50, ms | p99 | Interruption p99, ms |
|---|---|---|---|---|
| 3 | 60af2bd4 | 361 | 536 | 158 |
| 4 | f3e20b46 | 357 | 566 | 270 |
| 5 | 60af2bd4 | 314 | 447 | 174 |
| 6 | f3e20b46 | 345 | 537 | 237 |

The longer interruption is untraced. Run 6 had one forced cutover.

## After the last fixes

The same method, with each scenario alternated against 60af2bd4 on a host of its own. No run had a violation or a forced cutover. Runs are listed in their order.

| Scenario | Commit | Wait p50, ms | p99 | Placed share | Interruption p99, ms | Time that the virtual cores waited, s |
|---|---|---|---|---|---|---|
| `stadium` with five leaders killed or paused | 60af2bd4 | 98; 97; 97 | 213; 187; 210 | 100.0; 99.9; 100.0% | 38; 33; 35 | 61; 1; 1 |
| | 5361e41f | 98; 98; 110 | 243; 247; 636 | 99.9; 100.0; 98.6% | 36; 34; 109 | 4; 2; 17 |
| `stadium` | 60af2bd4 | 99; 95; 96 | 116; 108; 109 | 100.0% | 33; 30; 30 | 38; 3; 4 |
| | 10ad993b | 97; 97; 97 | 112; 111; 110 | 100.0% | 31; 32; 31 | 21; 26; 1 |
| `herding` | 60af2bd4 | 333; 296; 290 | 526; 450; 434 | 100.0% | 194; 185; 190 | 118; 1; 1 |
| | 82fe2d0a | 406; 417; 425 | 619; 587; 569 | 100.0% | 430; 283; 291 | 101; 1; 2 |

The fixes cost about 30% of `herding`'s p99 wait, and the median run takes about a fifth more processor time in each scenario. We did not measure any fix by itself.
The third run of 5361e41f, with a p99 of 636 ms, is untraced.

## The cost of each fix

As of release 0.5.0.

| Fix | Cost |
|---|---|
| Empty disks | A new site needs all of its machines for its first start. Two empty or copied voters need `site recover` |
| Restores | After a restore or `site recover`, a site restarts its remote tasks and drops its guests. It answers 503 for about 4 s plus their stops, and for as long as two other sites are unreachable or missing from its files. It needs a correct wall clock, and is no witness for sites of 0.4.0 |
| Rollbacks | After a restart of a whole site, its tasks start up to 3 s later if another site is unreachable. Its guests restart only while their origin is reachable |
| `site remove` | Removing a witness no longer frees the tasks of an unreachable host: remove the host |
| `city init` | It needs `--force` to change `user`, or to remove or replace a machine of a site that is not running |
| Stalled syncs | Every append is synced on another thread |
| Slow disks | Up to 1 MiB more heap and one more file for each task while its disk is slow, and a probe sync every 5 s |
| Witnesses | A ledger row for each new state while an origin is silent. A stopping host transfers each final state to up to three witnesses. A host asks each witness of a silent origin once a second |
| Expired requests | After a pause of over 2 s, a few younger requests get 503 too. So does a cancel that states an age of 2,000 ms and needs over 25 ms to reach the leader. The Java client resets a connection when a call fails and no later request or ping was answered on it |
| States | Up to 45 Mbit/s for each origin at 4,096 guests with states of 4 KiB (computed), and one write every 7 s for each task whose state does not change |
| Shutdown | A node stays up to 20 s longer to write final states, a voter up to 30 s for origins or witnesses to fetch them, and 20 s to complete its own copies. If its exit ends the quorum, it also waits 1.2 s, and then for the other nodes' tasks to stop. A voter waits up to 3 s for its leader's permission to exit |
| Kept answers | Past 32 MiB of stored answers, cancels that end nothing and repeated drains get 503. Past 64 MiB of cancels, submissions do too |
| Pending tasks | A restart waits for the transfer of a newer state, and 20 s more if that stalls. After a failover, making room for a task can wait up to 30 s longer |
| Lost winners | A move whose winner is down for good starts again 3 s later |
| Refusals | `no_capacity` can take 0.2 s and a round trip longer. A requested move without a preparation takes one more commit at its origin. If its host has just been cut off, it is placed, and its winner keeps the capacity meanwhile |
| Task processes | They run at a niceness of 10, and each start runs seven more small programs |
| Updates | A completed task with a state over 4 KiB frees its capacity only once that state is stored. A task whose rerun is stopped has no results while its update loads. Reverting an update that took over a move needs room at that move's destination |
| Owed updates | A pending task with an owed update negotiates twice in each round, and can stay pending beside room in a district that only the old version allows. An update waits at least 3 s after a failed preparation. A `PUT` needs room beside another move's preparing winner |
| Filters | After a command exits with 0, the readers of its pipes live for up to 2 s |
| `apply` | After a refusal, it waits up to 310 s for cancelled tasks to stop |
| Drains | A task that never becomes ready keeps its turn for up to 10 minutes, instead of 60 s |
| Alerts | Those that compare counts fire 3 minutes after a site's first scrape, instead of 1 |
| Absent origins | An origin's outage of over 4 s restarts its preparations |
| Failover beside a slow winner | A start between 1.4 and 1.6 s is answered `started: false` |
| Shedding | A site that lacks a machine can stay over its watermark while its neighbors load. Forwarding that would pass the watermark blocks a drain |
