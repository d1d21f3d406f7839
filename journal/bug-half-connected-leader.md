# A leader without some of its links kept leading

Found by models that tested replication and the protocol from outside.

## Symptom

A leader that could not reach the standbys killed 12 of 20 tasks on healthy machines. One without a route to the other sites killed its guests and refused every offload.

## Cause

A leader gave up only for a lost quorum or a slow disk.

## Fix

A worker that has missed a renewal probes the voters. If the leader stays silent for 400 ms, it tells the others, and a follower that hears it asks for the leadership (`LeaderReachability`).
A leader that has had no envelope for 1 s, but gets one through a follower from a site that does not hear it, hands over to that follower (`UplinkMonitor`).

If only its own packets are lost, it still gets envelopes directly. Those do not count while their sender does not hear it, unless some were lost, as in a cut that has just ended.
The sender must have heard this term before: my first version made a restarted site hand over just as its partition healed.

Handing over whenever peers are silent was rejected: a dead standby or a cut of the whole site would cause a failover, and restart the timers that recoveries depend on.
A site that has lost all its disks also gets only relayed envelopes at first, which echo a higher term than its own. Those do not count.
Relaying through a follower would leave the other side addressing a leader that it cannot reach.

If the whole site's outgoing packets are lost, its leader receives exactly what it would if only its own were, so it hands over in vain. Its successor has never been heard, and stays.
That costs one failover. `oneWayCutOfAWholeSiteCostsAtMostOneHandover` shows that no task stops for it, and that a task still returns within 10 s.

## Test

`HalfConnectedLeaderTest`, which also checks that those two cases move no leadership.

## Cost

A voter hands over at most once in 30 s, so if each lacks some link, some tasks still stop.
