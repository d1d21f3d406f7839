# Idle model servers blocked admissions through their ports

Found by a model that tested the executors from outside. With 8 ports and 4 idle servers, an empty machine refused 4 of 8 tasks as `task_limit`.

The node subtracted every server from its task limit, and nothing evicted one for a port. It now subtracts only servers with tasks. A task or a new server that finds
no free port stops an idle server, and starts once that has exited.

`ModelServerTest.taskTakesThePortOfAnIdleServer` shows it. Such a start waits for the exit.

A model that tested this fix found that a task could now be admitted for the port of its own idle server, and then failed. The first task of a server needs two spare ports,
whether that is loaded or not (`DeviceAdmissionTest.firstTaskOfAServerNeedsTwoPorts`).
