# A failover within a slow site stopped healthy guests

Found by a model that tested the protocol from outside, with round trips of 140 ms within a site and a leader that was paused for 0.8 s.

## Cause

I traced it in the simulator, with round trips of 65 to 195 ms. Of the 4 s of a site lease, 3.5 s are usable. A worker's copy was up to 2 s old at the pause, and the next grant left 1.6 to 2 s after it:

| Step | Ends at about, ms |
|---|---|
| The timeout, a pre-vote and a vote. The candidate often gave up before its votes arrived, since its timeout is 100 to 200 ms | 550, or 800 and more |
| The new term's first commits | 1,000 |
| The lease request waits for a commit, and the grant for the origin's | 1,400 |
| The workers' grants wait for a commit | 1,750 |

## Fix

1. The leader passes a renewal to its workers at the next tick, not at their next heartbeat.
2. A candidate's timeout includes the round trip of its pre-vote.
3. A new leader asks for the lease without waiting for a commit.
4. A leader whose commits are slow renews sooner, as one on a long link does.

| Build | Pauses that stopped a guest |
|---|---|
| Before | 20 of 240 |
| 2 alone; 2 and 3 | 21 of 240; 18 of 240 |
| 1 and 3; 1 and 2 | 35 of 640; 13 of 640 |
| 1 to 3; all four | 5 of 640; 2 of 640 |

Those round trips exceed the limit of 150 ms in a sixth of the draws.

## Round trips over 100 ms took twice as long

With one constant round trip in every site, the same pauses still stopped tasks, and a site's own tasks too. Of 160 simulated pauses each, with 10 ms to the origin:

| Round trip, ms | Stopped a guest | With 200 ms to the origin | Stopped an own task |
|---|---|---|---|
| 115 | 0 | 3 | 0 |
| 130 | 13 | 52 | 17 |
| 148 | 29 | 69 | 35 |

Renewing the site lease sooner, by three times the commit latency, gave 0, 14 and 21, and was dropped: the worker lease ends too. In three traces at 130 ms, the votes arrived at about 670 ms, the term's first entry
left 230 ms later and committed at 1,030, and the last worker's grant left at 1,700. Each confirmation of leadership took 225 ms instead of one round trip.

**Cause.** MicroRaft keeps one request per follower in flight, and repeats it after about 100 ms under a new sequence number. The response to the first request then no longer frees the follower, so the next request waited for the response to the repetition.

**Fix.** `RaftTransport` gives a response the sequence number of the repetition, if it acknowledges all that the repetition carries. That number only controls the flow, and a site whose responses come within 100 ms repeats nothing.

A model found the cause when an unrelated change shifted the simulator's random draws, and two seeds of the test failed. Simulated pauses that stopped a guest, with a harness of 40 pauses per seed:

| Round trip within the site, ms | Before | After | After, with 200 ms to the origin |
|---|---|---|---|
| 65 to 195, at random | 28 of 4,000 | 0 of 8,000 | |
| 130 | 162 of 800 | 0 of 800 | 0 of 800 |
| 148 | 293 of 800 | 0 of 800 | 0 of 800 |
| 170, past the limit | | 5 of 800 | |
| 200, past the limit | | 180 of 800 | |

## Test

`SlowSiteNetworkTest`, whose case at 148 ms fails without the last fix.

## Cost

A worker with guests gets up to one more command a second for each origin, and at most ten. A site whose commits take over 25 ms sends an extra, empty lease request a second to each origin.
