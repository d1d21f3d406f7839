# SIGTERM in a site of two moved tasks to a machine that then killed them

Found by a model that tested the operator's tools from outside.

A site of two nodes loses its quorum when either exits. The stopping node's tasks moved to the other one, whose lease then ended. They were killed, and lost up to 4.8 s of work.

While one of two nodes shuts down, neither now takes a task. The tasks move to another site, or stop with their final states and wait. `TwoNodeShutdownTest.taskOfTheStoppedNodeKeepsItsFinalState` shows it.

The cost: for the length of that shutdown, the other node neither takes nor restarts a task.

The tasks that already ran on the other node still ended with its lease, until the last fix below.

## The same in larger sites

Found by a model that tested that fix from outside. In a site of three, one node was dead and another got SIGTERM, or two got it together. All 4 tasks moved to the last node, which killed them 2 s later. Each lost up to 2.3 s of work.

**Cause.** The rule tested the size of the site, and not whether its quorum survives.

**Fix.** While a node shuts down, no machine takes a task if the nodes that still report and stay are neither a majority of the voters nor the three that fallback leases need.

**Test.** `QuorumShutdownTest`. Its `taskMovesToAMachineThatKeepsALease` checks for false positives.

**Cost.** The same wait as in a site of two, also while a live voter's heartbeat is over 150 ms late during another's shutdown.

## Guests in a site of five or more

Found by another model that tested this fix. Two voters got SIGTERM, and their guests moved to standbys, which killed them 2 s later. The origin restarted them from a state older than their planned stop, without an error.

**Cause.** The rule allowed the move because three machines stayed, but fallback leases cover no guest.

**Fix.** A guest gets no other machine of its site while a shutdown ends the quorum.

**Test.** `QuorumShutdownTest.guestKeepsItsFinalStateWhenTwoVotersOfFiveNodesShutDown`.

**Cost.** Such a guest needs room at another site.

## The tasks of the nodes that stay

**Cause.** Nothing stopped them. The voter exited, their leases ended 3 s later, and their workers killed them.

**Fix.** The leader stops each execution whose lease would end with the quorum, and its notices keep the voters up until it has recorded the final states.
It begins once no node is still moving its tasks, so these stops overlap with the stopping node's own, and fit in its `shutdown_timeout_s`.
A guest returns to its origin, and the site admits no other. The site's own tasks wait on their machines: moved elsewhere, they would be killed there if no witness renewed their lease.

The stop is an ordinary one, so nothing changes in a format or in the worker. A node that stops its tasks by itself when its lease runs low was rejected: it cannot tell a shutdown from a failover, and 1.5 s is too short for a stop.

The rule above may err for a tick, since it only delays a placement. A stop may not, so its condition must have held for 1.2 s under one leader. A voter that returns meanwhile prevents it.

**Tests.** `TwoNodeShutdownTest.taskOfTheOtherNodeKeepsItsFinalState`, and `QuorumShutdownTest.taskOfTheRemainingVoter...` and `guestOfTheRemainingVoter...` failed before. `taskThatKeepsALeaseIsNotStopped` and `lateHeartbeat...` check for false positives.
On real processes, with four tasks on the remaining node, none lost work in a site of two, beside a dead voter, or with SIGTERM to two of three. Release 0.4.0 lost the final states of all four in a site of two.

`SavedStateTest.finalStateOfAGuestThatReturnsWithItsWholeHostIsShownAsAnError` had used this bug to make a state late. It now kills the voters instead.

**Cost.** Such a shutdown took 1.8 to 1.9 s in those runs, and lasts as long as the slowest stop. The tasks stop also if the voter would have been back before their leases ended.

**Limits.** A quorum that a crash ends, also during a shutdown, gives no time for a stop. The origin's tasks at other sites depend on its witnesses, as in any outage.

## Gaps in that fix (partly open)

Found by a model that tested it from outside.

**The voter left too early.** A sync of 200 ms, or a pause of the leader of 0.35 s, got the other nodes' tasks killed. The voter took 300 ms without a notice as permission to exit, and notices wait for commits.
It now waits for a notice that says that it is not needed, or for a whole worker lease. A leader sends one in each tick of a shutdown, and also waits for the tasks of a silent node whose lease has not ended.
`voterStaysThroughAPauseOfItsLeader` and `voterWithASlowDiskStaysForTheStop` failed before. The cost is 0.1 s in each voter's shutdown, and up to 3 s if its leader is lost or of release 0.4.0.

**A large committee.** In a site of eight, three nodes crashed just before a SIGTERM. Four stayed, which counted as enough for fallback leases, but that committee needed five. The rule now uses the committee's own count.
`taskIsNotKilledWhenTooFewMembersOfTheCommitteeRemain` failed before. The cost: the tasks stop although the committee would have shrunk within 3 s.

**A voter with a stalled disk** still sent heartbeats, so it counted as staying, and nothing was stopped. Its own report of a slow disk cannot decide that: syncs of 0.7 s set it too, and keep the quorum.
A threshold alone also misses a stall that begins with the signal. So the leader lets a voter exit only once the others have synced every entry up to its release of its lease (`VoterProgress`).
A voter that is 2 s behind no longer counts as staying, and the tasks then stop in order while the exiting voter still completes the quorum.
The first attempt dated the release at the last tick that saw the worker stopping. An idle worker is gone between two ticks, so two of the test's four cases still failed.
`taskIsNotKilledWhenAVoterShutsDownBesideAStalledOne` failed before, and `shutdownBesideAVoterWithASlowDiskStopsNoTask` checks for false positives.
Telling the voter meanwhile that it was still needed restarted its exit delay, and took an ordinary shutdown past the 0.5 s of `ReconfigurationTest`. The leader now only withholds its notice, so the two waits overlap.

**Open: a needless stop.** If a standby of a site of five is silent for about 2 s while two voters shut down, the site's own tasks are stopped. When it returns, the voters no longer wait, and the tasks stay down until the quorum is back. No state is lost.
No fix was tried: the leader would have to remember these stops until each task has restarted. `taskRunsOnAFallbackLeaseAfterABriefSilenceOfAStandby` is expected to fail.
