# `city status --wait` listed a dead machine as ready

Found by a model that tested the operator's tools from outside.

## Symptom

A machine died while the command waited for another. It exited with 0 about 10 s later, and listed both as ready.

## Cause

A machine that had once met the condition was never asked again.

## Fix

A survey ends only after a pass over all machines, also at its timeout.

## Test

`MachineSurveyTest`.

## Cost

One more pass.
