# A leader with an old directory took an added machine for stopped

Found by a model that tested the operator's tools from outside.

## Symptom

A voter missed the copy after a fifth machine was added, and later led a minority of two. 6 of 6 tasks ran twice until the cut healed.

## Cause

Every committee member that the leader's directory lacked counted as removed, and so as having retired the committee.

## Fix

A member counts only if the directory lists its index as absent, and this process did not see it join while its directory lacked it (`UnlistedMembers`). The second rule covers a reused index.
At first it also matched a repeated announcement of an old committee, which blocked a real removal; only a new committee counts.

A revision number in the directory would be exact, but release 0.4.0 rejects a new key there. So a reused index is still taken for removed by a process that never heard that committee. [A later fix](bug-reused-machine-index.md) ends that.

## Test

`OutdatedDirectoryTest.votersThatMissedAnAddedMachineDoNotTakeItForStopped`.

## Cost

In a directory that `city init` did not generate, a removed last machine must stay in the list as `absent` to end a wait.
