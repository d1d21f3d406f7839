# The rate of automatic moves

## Problem

A site that was 5,000 tasks over its watermark needed 17.6 s to shed them, where a requested shed takes well under a second. It opened 32 evictions at each scan of its tasks, and its origin took 32 at a time.

| Option | Verdict |
|---|---|
| A fixed limit of 1,024 | In a full city, every site over its watermark would repeat 32 times as many hopeless negotiations |
| The origin's admission queue, at the lowest priority | It would bound an origin's work, but not what a host asks of all origins together |
| **A window at the host: 32, one more for each success and one fewer for each refusal** | Chosen. It reaches 1,024 in five scans, and only where there is room |

An origin still starts no such move while it has 32 others open, so they pause during a burst. They no longer count against the limit of recoveries, which 1,024 of them would fill.

In the simulator, which charges no processor time, the same site now releases its 5,000 tasks within 0.7 s.

## On real processes

One site of 14,000 tasks, as three processes, shed 5,000 to five others. All 18 ran on 8 cores with C1.

| Change | From crossing the watermark to the last release, s |
|---|---|
| The window above, in one run | **Never.** No task moved, the leases lapsed, and all 14,100 tasks stopped |
| The scan budget counts the sort, and the ticks between two plans start the rest of the latest | 2.6, in the one run that we timed |
| **Also: no new plan while evictions succeed, and the window triples** | 2.0, 2.2, 2.5 |

A plan ranked every task, which took 200 ms or more, and the budget allowed one each 140 ms. So a move's messages waited behind one plan after another, until its deadline.
The simulator charges no processor time, and had hidden that. Of the remaining time, the first release comes after 0.4 to 0.7 s, and the leader then moves about 4,000 tasks a second.
