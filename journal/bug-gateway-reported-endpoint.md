# The examples' gateway ignored a reported endpoint

Found by a model that tested the clients from outside.

## Symptom

A moved task that printed `edgebid:ready ENDPOINT` got no frame: the gateway kept trying the assigned port.

## Cause

The follower took an endpoint only with a higher fencing token, but `ready` changes it under the same one. `docs/events.md` gave the same rule.

## Fix

It takes the latest endpoint of the highest token.

## Test

`ExampleStubsTest`.

## Cost

None.
