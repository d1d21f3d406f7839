# A probe could pass against another task

Found by a model that read the executor's code.

## Symptom

Nodes on one host share a port range, and a port is free until its task binds it. A task could become ready by a probe that another node's task answered.

## Cause

A probe did not check who listens.

## Fix

Until a task is ready, a probe of its port fails if only another program listens there.

## Test

`ProcessHealthTest.probeDoesNotPassAgainstAnotherProgramOnTheTasksPort`.

## Cost

One scan of the socket table for each start with a probe. The collision itself remains, and fails that start.
