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
