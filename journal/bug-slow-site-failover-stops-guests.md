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

## What remains

With one constant round trip in every site, the same pauses stop tasks more often, and a site's own tasks too. Of 160 simulated pauses each, with 10 ms to the origin:

| Round trip, ms | Stopped a guest | With 200 ms to the origin | Stopped an own task |
|---|---|---|---|
| 115 | 0 | 3 | 0 |
| 130 | 13 | 52 | 17 |
| 148 | 29 | 69 | 35 |

Renewing the site lease sooner, by three times the commit latency, gave 0, 14 and 21, and was dropped: the worker lease ends too. In three traces at 130 ms, the votes arrived at about 670 ms, the term's first entry
left 230 ms later and committed at 1,030, and the last worker's grant left at 1,700. Each confirmation of leadership took 225 ms instead of one round trip, apparently because MicroRaft keeps one request per follower in flight.
A fix must change that flow control, or lengthen the leases, which delays every restart. Neither was built.

## Test

`SlowSiteNetworkTest`, whose case at 148 ms is expected to fail.

## Cost

A worker with guests gets up to one more command a second for each origin, and at most ten. A site whose commits take over 25 ms sends an extra, empty lease request a second to each origin.
