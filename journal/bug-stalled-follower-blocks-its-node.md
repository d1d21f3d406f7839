# A follower's stalled sync blocked its whole node

Found by models that tested replication from outside. While one follower's sync stalled, 38 of 40 requests through that node were late, by up to 9.5 s. One sync of 3.5 s killed all of its tasks.

A follower, and a leader that was short of processor time, synced on the event loop while its disk had been fast ([commit path](commit-path.md)). No average predicts a stall, so every append now
syncs beside the loop. Two more waits followed once a standby had replaced that voter: leaving the group waited for its append, and it synced the new list of voters on the loop.
It now leaves once the append has ended, and a node that is not a voter saves that list in the background (`GroupFile`).

`StalledFollowerTest` shows both, in sites of three and five.

## Cost, and what remains

Each append wakes another thread twice. On a host short of processors, syncs on the loop had cut the p99 of a burst from about 530 to 390 ms; that was not measured again.

A voter still syncs on the loop when it takes or installs a snapshot, accepts a fence, or learns of new voters. A stall that begins just then still blocks its node, whose tasks then restart elsewhere.
