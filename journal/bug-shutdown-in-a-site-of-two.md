# SIGTERM in a site of two moved tasks to a machine that then killed them (partly open)

Found by a model that tested the operator's tools from outside.

A site of two nodes loses its quorum when either exits. The stopping node's tasks moved to the other one, whose lease then ended. They were killed, and lost up to 4.8 s of work.

While one of two nodes shuts down, neither now takes a task. The tasks move to another site, or stop with their final states and wait. `TwoNodeShutdownTest.taskOfTheStoppedNodeKeepsItsFinalState` shows it.

The cost: for the length of that shutdown, the other node neither takes nor restarts a task.

The tasks that already ran on the other node still end with its lease, as in any loss of a quorum, and so do moved ones if no witness renews their lease. Stopping them in order needs an evacuation of a node that stays up, which was not built.
`taskOfTheOtherNodeKeepsItsFinalState` is expected to fail. SIGTERM to both nodes stops all tasks in order.

## The same in larger sites

Found by a model that tested that fix from outside. In a site of three, one node was dead and another got SIGTERM, or two got it together. All 4 tasks moved to the last node, which killed them 2 s later. Each lost up to 2.3 s of work.

**Cause.** The rule tested the size of the site, and not whether its quorum survives.

**Fix.** While a node shuts down, no machine takes a task if the nodes that still report and stay are neither a majority of the voters nor the three that fallback leases need.

**Test.** `QuorumShutdownTest`. Its `taskMovesToAMachineThatKeepsALease` checks for false positives.

**Cost.** The same wait as in a site of two, also while a live voter's heartbeat is over 150 ms late during another's shutdown. A second SIGTERM that comes after the tasks have moved is the open case above.

## Guests in a site of five or more

Found by another model that tested this fix. Two voters got SIGTERM, and their guests moved to standbys, which killed them 2 s later. The origin restarted them from a state older than their planned stop, without an error.

**Cause.** The rule allowed the move because three machines stayed, but fallback leases cover no guest.

**Fix.** A guest gets no other machine of its site while a shutdown ends the quorum.

**Test.** `QuorumShutdownTest.guestKeepsItsFinalStateWhenTwoVotersOfFiveNodesShutDown`.

**Cost.** Such a guest needs room at another site. Guests that already ran on the other machines still end with the quorum.
