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
