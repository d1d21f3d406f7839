# The end of guests' lease killed their host's own tasks

Found by a model that tested the executors from outside. A host was cut off, and 60 guests exited together, so they were being launched again when their
lease ended. The watchdog fired, once 12 times in a row, and killed every task of the node.

The worker kills a task 250 ms before the watchdog would, but the task's deadline stayed armed until its launching thread had found and killed the sandbox.
Sixty launches at once take longer than that. The deadline could not simply be removed, since the command might already run.

The sandbox now waits for one line of input before it runs the command, and the launching thread sends that only once it can kill the sandbox at once.
A kill that comes earlier cancels the launch, and removes the deadline itself.

`KillDuringLaunchTest` holds a launch past its lease. Each command starts up to 5 ms later.
