# An interrupted `city` command looked complete

Found by a model that tested the operator's tools from outside.

## Symptom

After `city rotate certificates activate` was killed, `city status` exited with 0 and `finish` was accepted, although no machine had the stage; 5 of 9 tasks were killed.
After an interrupted `city init` was repeated, a changed machine was missing from `pending`.

## Cause

The state is written before the machines' files, and a survey compares with those files. A machine is listed as pending after its files are written, and only by the run that changed them.

## Fix

The file `incomplete` exists while files are generated. Every `city` command that finds it first generates them from the state, and lists every machine as pending.
Refusing until the command is repeated was rejected, since the repeat may itself need a survey.

## Test

`CityDirectoryTest.nextCommandGeneratesTheFilesOfAnInterruptedStage` and `machineWhoseFilesChangedJustBeforeAnInterruptionIsPending`.

## Cost

After an interruption the copy loop visits all machines.
