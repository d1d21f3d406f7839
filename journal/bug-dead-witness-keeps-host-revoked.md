# A healthy host stayed revoked while its witness was down

Found by a model that tested the protocol from outside.

## Symptom

The only witness died during a revocation. The host came back and handed over its task, which then ran nowhere, refused as `site_unreachable`. A witness or host that was deleted from the city did the same for good.

## Cause

Only the witnesses could end a revocation, and they ignored one whose host was not in their directory. `site remove` refused such an id.

## Fix

A revocation also ends once the host replies and no task is placed there. A witness revokes for any host, and `site remove` takes an id that the ledger names as an origin, host or witness.

## Test

`WitnessRepairTest.hostIsUsedAgainThoughItsWitnessDiedDuringTheRevocation` and `OutdatedDirectoryTest.restoredOriginRestartsATaskWhoseHostWasDeleted`.

## Cost

None.
