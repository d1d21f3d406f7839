# SIGTERM in a site of two moved tasks to a machine that then killed them (partly open)

Found by a model that tested the operator's tools from outside.

A site of two nodes loses its quorum when either exits. The stopping node's tasks moved to the other one, whose lease then ended. They were killed, and lost up to 4.8 s of work.

While one of two nodes shuts down, neither now takes a task. The tasks move to another site, or stop with their final states and wait. `TwoNodeShutdownTest.taskOfTheStoppedNodeKeepsItsFinalState` shows it.

The cost: for the length of that shutdown, the other node neither takes nor restarts a task.

The tasks that already ran on the other node still end with its lease, as in any loss of a quorum, and so do moved ones if no witness renews their lease. Stopping them in order needs an evacuation of a node that stays up, which was not built.
`taskOfTheOtherNodeKeepsItsFinalState` is expected to fail. SIGTERM to both nodes stops all tasks in order.
