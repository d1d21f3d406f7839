# Waits and shares against release 0.1.0

Commit cf40e3b7 against e02d7df (release 0.1.0). Later changes to selection and throttling are not measured here. No run had a violation or an `unknown` answer.
cf40e3b7 ran with `--idle-s 120`, except in `wide`. Release 0.1.0 has no such option, and reports neither a service gap nor a time to ready. Bold figures miss their target.

## 360 real processes

A virtual machine with 32 AMD EPYC cores that ran nothing else. The commits alternated, three runs each; cf40e3b7 also had `--ready-timeout-s 30`. Times are in ms.

| | `stadium-machine-faults` | 0.1.0 | `planetlab` | 0.1.0 |
|---|---|---|---|---|
| Wait p99; targets 250 and 80 | **271**, 214, 247 | 618, 534, 530 | **100, 100, 102** | 136, 139, 136 |
| Wait p50 | 100, 97, 98 | 98, 100, 98 | 72, 73, 75 | 78, 80, 79 |
| Longest wait | 432, 384, 389 | 739, 680, 683 | 116, 119, 117 | 210, 204, 218 |
| Lowest share; targets 99% and 99.5% | 99.9% | 99.9% | 100.0% | 100.0% |
| Messages per request, median | 5.1 | 4.4 | 5.0 | 4.4 |
| Interruption p99 | 48, 37, 38 | 48, 48, 45 | 27, 28, 28 | 33, 36, 32 |
| Service gap p99 | 48, 37, 38 | | 27, 28, 28 | |
| Longest service gap | 79, 52, 53 | | 28,722; 14,039; 31 | |
| Time to ready p50 | 76, 74, 75 | | 56, 56, 58 | |
| Time to ready p99 | 1,478; 1,480; 1,464 | | 1,407; 1,425; 1,430 | |

`planetlab` misses its target. Its p99 is twice the city's p99 round trip of 50 ms. Of the waits over 80 ms, 92 to 96% had one round, so fewer second rounds cannot
close the difference. The gaps of 29 and 14 s were not examined.

### What bounds the p99 with faults

Every wait over 250 ms was at one of the two origins that lose their leader. The other three failed leaders are at sites without requests, and caused none.

| Origin | Fault | Requests in 10 s | Waits over 250 ms | Longest | Their `at_ms` | Waits over 250 ms in 0.1.0 |
|---|---|---|---|---|---|---|
| `site-095` | Paused at 5,100 ms | 467 | 22, 23, 19 | 432, 384, 389 | 5,011 to 5,246; 5,011 to 5,293; 4,973 to 6,033 | 54, 45, 44 |
| `site-053` | Killed at 5,000 ms | 824 | 11, 2, 11 | 398, 265, 302 | 4,976 to 5,130; 4,940 to 5,003; 4,958 to 5,066 | 65, 50, 55 |

The p99 of 3,000 requests is the 31st longest wait, and the runs had 33, 25 and 30 over 250 ms. So the two failovers set it, and the median meets the target by one request.
The last slow answer came 268 to 434 ms after the kill, and the median slow answer 296 to 400 ms after the pause.
The simulator, which charges no processor time, has a p99 of 113 ms and a longest wait of 243 ms. We did not split the difference into detection, election and backlog.

The [earlier run with 582 ms](release-0.4.0.md) did not recur, and remains unexplained. Its virtual processors waited 160 s or more for their host, against 68 to 129 s here.
That would lengthen a leader's [advertised timeout](fast-failover.md#detection), but this is a hypothesis.

## Simulated

`scenario generate --seed N`, then `simulate --seed N --processes-per-site 3`, for seeds 1 to 3. Both commits replayed the same files.

### Fifteen leaders

`--shape stadium --split-origins --faults region`. The target was set on a harder city, where 0.1.0 had 1,235 ms and 91%; on these, 0.1.0 meets the wait's target too.

| | cf40e3b7 | 0.1.0 | Target |
|---|---|---|---|
| Wait p99, ms | 157, 299, 139 | 435, 416, 389 | 500 |
| Share, % | 99.9, 99.4, 99.8 | 96.9, 94.1, 95.0 | 97 |
| Messages per request | 5.5, 5.4, 5.3 | 5.1, 4.8, 4.5 | |
| Service gap p99, ms | 37, 395, 35 | | |

### 1,200 sites

`--shape wide`, seed 1. cf40e3b7 ran with `--idle-s 0 --ready-timeout-s 1`: we stopped a run with `--idle-s 120` after 13 minutes of processor time.

| | cf40e3b7 | 0.1.0 | Target |
|---|---|---|---|
| Share | **95.3%** | 97.3% | 98% |
| Wait p50; p99, ms | 61; 244 | 75; 318 | |
| Messages per request | 3.6 | 4.8 | |

cf40e3b7 places 500 tasks fewer than 0.1.0, and 355 of those have limits of 35 or 50 ms. Preferring near sites is costly in this city: the central scheduler places
19,952 nearest-first and 25,247 farthest-first. See [the designs that were tried](scarce-capacity.md).

### Other shapes

`--sites 40 --topology T --scarce R --demand D`. `star` stands for trees and `clustered` for islands; the generator has no corridor. A figure is the median of three seeds, with the worst in parentheses.
The targets are a p99 of at most twice the city's p99 round trip, a share of 98% and 6 messages per request.
No run took more than 4.6 messages, or 4.1 in 0.1.0.

| Rows of 12 that meet the target | Wait | 0.1.0 | Share | 0.1.0 |
|---|---|---|---|---|
| Demand 0.3 | 10 | 5 | 12 | 12 |
| Demand 1 | 9 | 2 | 12 | 12 |
| Demand 3 | 1 | 1 | 3 | 1 |

| Topology | Scarce | Demand | Wait p99, ms | 0.1.0 | In p99 round trips | 0.1.0 | Share, % | 0.1.0 | Service gap p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `ring` | slots | 0.3 | 121 (127) | 167 (197) | 1.48 | 2.04 | 100.0 (100.0) | 100.0 (100.0) | 31 (33) |
| `ring` | slots | 1 | 138 (145) | 175 (212) | 1.74 | 2.21 | 100.0 (100.0) | 100.0 (99.9) | 35 (38) |
| `ring` | slots | 3 | 215 (236) | 268 (284) | **2.59** | 3.38 | **96.5** (95.6) | 99.2 (98.9) | 43 (33,599) |
| `ring` | memory | 0.3 | 121 (127) | 167 (179) | 1.48 | 2.04 | 100.0 (100.0) | 100.0 (100.0) | 31 (33) |
| `ring` | memory | 1 | 154 (166) | 218 (232) | 1.85 | 2.66 | 100.0 (100.0) | 100.0 (99.9) | 38 (34,014) |
| `ring` | memory | 3 | 751 (872) | 287 (289) | **9.17** | 3.33 | **95.1** (88.6) | 92.7 (92.5) | 75,944 (76,108) |
| `ring` | uplink | 0.3 | 124 (126) | 178 (195) | 1.49 | 2.07 | 100.0 (100.0) | 100.0 (100.0) | 32 (32) |
| `ring` | uplink | 1 | 125 (134) | 171 (183) | 1.62 | 2.11 | 100.0 (100.0) | 100.0 (100.0) | 33 (34) |
| `ring` | uplink | 3 | 539 (637) | 283 (300) | **6.48** | 3.41 | 98.6 (92.6) | 95.8 (91.3) | 654 (833) |
| `star` | slots | 0.3 | 174 (725) | 201 (227) | 1.96 | 1.89 | 100.0 (97.8) | 100.1 (98.2) | 294 (655) |
| `star` | slots | 1 | 488 (538) | 225 (266) | **4.27** | 2.11 | 100.2 (99.9) | 99.9 (99.6) | 553 (600) |
| `star` | slots | 3 | 414 (634) | 310 (376) | **4.68** | 3.00 | **86.2** (86.2) | 87.8 (85.9) | 1,277 (1,280) |
| `star` | memory | 0.3 | 199 (942) | 208 (228) | **2.24** | 1.89 | 100.5 (99.3) | 100.4 (99.0) | 262 (696) |
| `star` | memory | 1 | 894 (915) | 237 (267) | **7.27** | 2.17 | 100.1 (100.1) | 100.3 (99.0) | 986 (72,434) |
| `star` | memory | 3 | 347 (533) | 312 (412) | **3.92** | 3.27 | **89.2** (88.6) | 87.0 (85.6) | 23,462 (84,845) |
| `star` | uplink | 0.3 | 206 (421) | 222 (267) | **2.33** | 2.12 | 100.9 (100.1) | 101.0 (100.1) | 70 (97) |
| `star` | uplink | 1 | 204 (554) | 245 (273) | **2.30** | 2.17 | 104.0 (101.4) | 104.2 (100.8) | 93 (140) |
| `star` | uplink | 3 | 634 (638) | 364 (454) | **5.04** | 3.76 | **94.2** (86.6) | 92.5 (88.1) | 742 (1,103) |
| `clustered` | slots | 0.3 | 110 (122) | 119 (132) | 1.88 | 2.03 | 100.0 (100.0) | 100.0 (99.9) | 28 (31) |
| `clustered` | slots | 1 | 115 (126) | 119 (131) | 1.96 | 2.02 | 100.0 (100.0) | 100.0 (100.0) | 30 (33) |
| `clustered` | slots | 3 | 171 (182) | 173 (191) | **2.84** | 2.95 | **95.1** (94.6) | 96.8 (96.0) | 30 (34) |
| `clustered` | memory | 0.3 | 110 (122) | 118 (132) | 1.88 | 2.02 | 100.0 (100.0) | 100.0 (100.0) | 29 (31) |
| `clustered` | memory | 1 | 117 (130) | 161 (164) | 1.99 | 2.50 | 100.0 (100.0) | 100.0 (100.0) | 33 (74,694) |
| `clustered` | memory | 3 | 399 (479) | 175 (194) | **6.82** | 2.98 | 98.7 (89.5) | 92.9 (89.5) | 74,920 (76,541) |
| `clustered` | uplink | 0.3 | 110 (129) | 119 (132) | 1.88 | 2.03 | 100.0 (100.0) | 100.0 (100.0) | 29 (33) |
| `clustered` | uplink | 1 | 115 (131) | 119 (133) | 1.96 | 2.03 | 100.0 (100.0) | 100.0 (100.0) | 29 (34) |
| `clustered` | uplink | 3 | 286 (449) | 176 (200) | **4.45** | 2.97 | 100.3 (99.2) | 97.6 (97.6) | 559 (674) |
| `non_metric` | slots | 0.3 | 96 (100) | 230 (249) | 0.75 | 1.98 | 100.0 (100.0) | 100.0 (100.0) | 25 (26) |
| `non_metric` | slots | 1 | 98 (100) | 217 (249) | 0.76 | 1.98 | 100.0 (100.0) | 100.0 (100.0) | 25 (26) |
| `non_metric` | slots | 3 | 197 (217) | 230 (241) | 1.43 | 1.97 | **96.1** (95.3) | 97.3 (96.7) | 50 (64) |
| `non_metric` | memory | 0.3 | 97 (101) | 216 (245) | 0.75 | 1.94 | 100.0 (100.0) | 100.0 (100.0) | 25 (26) |
| `non_metric` | memory | 1 | 105 (152) | 232 (249) | 0.85 | 2.03 | 100.0 (100.0) | 100.0 (100.0) | 35 (33,830) |
| `non_metric` | memory | 3 | 308 (438) | 256 (275) | **2.50** | 2.08 | **92.1** (88.7) | 86.1 (83.5) | 33,412 (75,187) |
| `non_metric` | uplink | 0.3 | 97 (99) | 238 (285) | 0.78 | 2.00 | 100.0 (100.0) | 100.0 (100.0) | 25 (26) |
| `non_metric` | uplink | 1 | 98 (115) | 214 (286) | 0.86 | 1.87 | 100.0 (100.0) | 100.0 (100.0) | 26 (32) |
| `non_metric` | uplink | 3 | 284 (462) | 252 (285) | **2.35** | 2.03 | **94.5** (92.6) | 92.2 (91.2) | 524 (783) |

Every miss is in a `star` or at demand 3.

**The wait is longer than in 0.1.0 in 11 rows, by up to 3.8 times.** In the runs that miss, 539 requests are at or above their run's p99:

| Requests | Count | Median wait, ms |
|---|---|---|
| Submissions that were placed at their own origin | 313 | 872 |
| Others with two or more rounds | 129 | 257 |
| Refusals after at most one round | 51 | 792 |
| Placements elsewhere in one round | 46 | 131 |

We traced two of the first kind in the ledger. Each was committed together with the release of a chat that was moving away. In `star`, slots, 0.3, seed 2, the chat was evicted to
[make room](../docs/policy.md#making-room): its winner committed 155 ms after the submission was due, and its source released 840 ms later. So these submissions wait for
another task's [prepared move](prepared-moves.md), which 0.1.0 did not have. We did not run without preparation to confirm that for the others.

**The share at demand 3** is under 98% in 27 of 36 runs, which lack 1,001 placements together. Only 105 of their refusals were avoidable. They place 419 more tasks with limits
of 20 or 35 ms than the reference, and 1,420 fewer with looser limits. With scarce slots, the median share is 1.2 to 2.7 points below that of 0.1.0; with scarce memory or uplink, 1.7 to 6.0 above.

**Service gaps reach 85 s at p99**, mostly where memory is scarce. In `ring`, memory, 3, seed 2, the six offloads with gaps over 5 s were chats that reached the
[cutover deadline](../docs/protocol.md#the-cutover-deadline) of 9 s and became ready 17 to 77 s later.
