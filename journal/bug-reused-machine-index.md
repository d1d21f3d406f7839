# An outdated leader took a reused machine index for removed

Found by the model that fixed [the same bug for appended machines](bug-outdated-leader-retires-machine.md), in the simulator.

A machine was added under an index that the directory had as absent. Two voters missed that copy, and their processes also missed the committee that named it.
When they were cut off, they counted it as removed, retired the committee, and restarted tasks that still ran.

The directories before the addition and after a removal are equal, so no content can tell them apart. Their order can. Each node now lists its directory's nodes in its committee status, and the ledger
stores which nodes have listed every member of a committee. A leader takes a member for removed only if it is one of those. That replaces the list in a process's memory, and inverts it: without evidence, the site waits.

Keeping the inverted list in memory failed on paper: survivors that restart after the removal would wait for good.

`OutdatedDirectoryTest.votersThatAlsoMissedItsCommitteeDoNotTakeAReusedIndexForStopped` shows it. `FallbackLeaseTest.twoSurvivorsStopWaitingForAMachineThatIsRemoved` and
`OutdatedDirectoryTest.removalEndsTheWaitUnderEitherSurvivor` check that a real removal still counts.

It costs about one more ledger record per committee. A removal does not end the wait under a leader that was down from the committee's start until it loaded that removal.
