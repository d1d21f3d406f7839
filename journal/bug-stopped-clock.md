# A virtual machine whose clocks stopped ran on beside the new execution

Known from the documents' assumptions. A model reproduced it in the simulator, with a pause that the node's clock does not count. It was not tried on a real hypervisor.

## Symptom and cause

The machine resumes with time left on its lease. At its first report the leader registered it again, which renewed that lease, and told it to forget the unknown execution.
The worker took that for a cancel, so a task that was slow to stop ran for its whole stop timeout.

## Fix

A worker kills a running execution that its leader does not know. The ledger has freed its capacity and may have restarted its task, so nothing covers an orderly stop.
The overlap now ends at the first contact with a leader, and within one lease in any case.

## What remains

The first moments. With every clock stopped, the machine's state after the pause equals that before it, so its processes run until a message says otherwise. Only a fencing token can reject their results.
The wall clock does not help: it stops too, and is stepped only later, and an ordinary step would then kill healthy tasks.

## Test

`StoppedClockTest`. `resumedMachineRunsNothingBesideTheNewExecution` is expected to fail.

## Cost

A model server's task cannot be killed alone: it is asked to stop, and works on until it does, or until its server is killed at the lease's deadline.
While the site reconciles, a forgotten task [stops in order](bug-forgotten-task-kills-server.md) instead.
