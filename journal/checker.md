# Judging a run from its record

## Problem

The promises are absolute, but some of their consequences cannot be kept under every fault. A checker that excuses too
little reports correct runs; one that excuses "any fault nearby" passes broken protocols in exactly the runs that matter.

## Exceptions

- **A refused offload that moved.** The first version excused it after any machine fault at the origin. That hid the likeliest
  bug, a new leader refusing a request that the old one had placed. Now only an outage of a machine that held the task, a lost
  quorum, a partition, a changed link or another request explains the move.
- **A rerun after completion.** A worker can crash between its last step and the commit of its completion, and a host can be
  cut off until it is revoked. Nobody can tell either from a lost task. The exception follows that path and ends once the path
  was open for 3 s. Excused reruns are counted in the report.
- **No quorum.** The history says when a process was restarted, not when it voted again, and does not show voter replacement.
  A fixed allowance alone would excuse late answers of a site that had recovered, so the site's next ledger change ends the outage.
- **Admission before expiry.** An entry that is appended just before a site pauses is applied after it resumes, ahead of any
  expiry. The record has no append times, so the exception needs evidence that the task was being placed at that moment.

## The central reference

The definition left two things open. Requests placed nearest first, on three 3,000-request scenarios with known results:

| Reading | stadium | herding | planetlab |
|---|---|---|---|
| Expected | 2,917 | 2,935 | 2,952 |
| Offloads may go to shedding sites, uncounted | 2,032 | 1,849 | 1,828 |
| Nothing goes to another shedding site | 2,598 | 2,753 | 2,801 |
| Only offloads skip them; round trip without jitter | 2,921 | 2,940 | 2,955 |
| The same, with half of the jitter | 2,917 | 2,936 | 2,955 |
| **The same, with all of the jitter** | 2,917 | 2,935 | 2,952 |

A shed's shortfall is given other tasks of that site. Otherwise a site that chose nothing would have a share of 100%.

## The LP bound

ojAlgo is 2.7 MB of pure Java; OR-Tools is 115 MB with native code. Requests with the same size, source and reachable
sites share variables, and nothing is solved when the reference places every request. A whole report with the program took 0.8 to
2.1 s on generated 120-site scenarios. At 1,200 sites the program exceeds the variable limit and the bound is absent;
column generation is untried.

## Cost

One run each, four virtual CPUs of a shared machine, synthetic records in which the preload runs and every request is refused:

| Record | Check | Whole report |
|---|---|---|
| 107 history lines, mean of 20,000 checks | 0.15 ms | |
| 120 sites, 15,375 tasks, 3,000 requests | 0.06 s | 0.3 s |
| 1,200 sites, 153,549 tasks, 30,000 requests | 0.4 to 0.5 s | 9 to 11 s |
