# When a drain is done

## Problem

A drain stopped all of a machine's tasks at once, and reported success while every one of them was still loading.

## Decisions

**The draining site keeps a row per stopped task, and asks the origin.** Only the origin knows where a task is now, after any
number of further moves. The row is written with the stop, so no leader sees the task gone and the drain done. A list in the
drain's own row would be rewritten for each of up to 2,000 tasks. Notices from the origin would need their own durable state and
retries; a poll, four times a second while rows exist, needs neither.

**How many at a time.** For 3,000 tasks that load for a minute:

| Rule | Down at once, of 8 and of 3,000 | Duration |
|---|---|---|
| A constant 4 | 4, 4 | 12.5 hours, computed |
| √n | 2, 54 | 56 minutes, computed |
| A tenth of those that remain | 1, 300 | About an hour, computed |
| The larger of √n and a tenth, of the initial count (chosen) | 2, 300 | Under 10.5 minutes, simulated |

**Processes that never report readiness.** Nothing declares that a process will report it. One that was ready before its move
is awaited without limit. One that was not gets 60 s, less the time that it had already run, so only the first wave of such a
drain waits. The cost: a task that is drained during its first load, and loads for over a minute, is not awaited to the end.

**A pending task holds no other back.** At first it kept its turn for 10 minutes, and the random simulation reported a drain that
stood still beside free room (1 of 5,800 seeds). The origin's reply now names such tasks.
