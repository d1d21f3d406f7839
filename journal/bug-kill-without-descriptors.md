# A node without a free descriptor did not kill its tasks

## Symptom

A client leaked 4,200 idle connections to a node with a limit of 4,096 descriptors, and the link to the origin of four guests was cut.
All four ran at two sites for 22 s, in 3 of 3 runs.

## Cause

`ProcessHandle.destroyForcibly` reads `/proc/PID/stat` to rule out a reused pid, and returns false if it cannot. The node ignored that result,
and removed the task from the kernel's timer. `ProcessHandle.isAlive` takes the same failure for an exit. The API accepted 16,384 connections whatever the limit was.

## Fix

- The node opens a pidfd of the sandbox's first process before it releases the command. If that fails, the command never runs. A kill is then one system call that allocates no descriptor,
  and any result but success or `ESRCH` is fatal and leaves the deadline in force. The exit is awaited on the same descriptor.
- `DescriptorBudget` divides the limit: 2,048 for the log and the peers, at most half of the rest for tasks, and the remainder for clients. A node needs 4,096.
- `BufferBudget` limits the memory of all API connections together. Each HTTP/2 connection could keep 64 MiB, so 32 of them filled the heap.
- A thread that cannot be created during a launch fails that launch. It left the task without an end.

## The clock of the timer

The offset between the leases' clock and the timer's was read once, at the node's start. A pause between the two readings, 233 ms in one run, made every later deadline that much earlier,
so that the timer fired before the worker's own kill and took all tasks with it. The offset is now measured for each deadline, and a reading that took over 2 ms is repeated.

## Tests

`DescriptorExhaustionTest`, `DescriptorBudgetTest`, `ApiAccessTest.boundsTheMemoryOfAllConnectionsTogether` and `WatchdogTest.pauseWhileItReadsTheClocksDoesNotAdvanceTheDeadline`.
