# "Until any third machine runs" was false

Found by a model that tested replication from outside.

## Symptom

Three of six machines failed together while a fourth was down for repair. When that fourth one started, the tasks of the three still waited.

## Cause

Only members of the committee can retire it, and the repaired machine was none.

## Why it stays

The three silent machines are enough to renew each other's fallback leases, and need nothing from the repaired one. So it sees the same whether they are dead or cut off and running.
Restarting their tasks would run them twice in the second case. The wait ends when one of the three runs, or is deleted from the inventory. The documents now say so.

## Test

`OutdatedDirectoryTest.anyThirdMachineRestartsTheTasksOfThreeFailedOnes` is expected to fail.
