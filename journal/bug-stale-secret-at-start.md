# A model server's `start` had the secret of its `prepare`

Found by a model that tested the clients from outside.

## Symptom

A secret was replaced during a preparation. The task started with the old one.

## Cause

The resolved parameters were cached at the first instruction.

## Fix

They are resolved for each instruction up to the start. A stop still needs no secret.

## Test

`ModelServerTest.startHasASecretThatWasRotatedDuringThePreparation`.

## Cost

One file read for each reference and preparation.
