# Clients, and nodes of other sites, accepted revoked certificates

Found by a model that tested the known limits from outside.

## Symptom

A server with a removed machine's key received the operator's token. After the city's directory was restored from an older backup, the certificate of a machine
that the backup lacked stayed valid at other sites, through a whole rotation. The examples checked neither revocation nor the site, and never read a rotated token.

## Cause

Only `directory.json` had the minimum generations. Clients do not have that file, and it has no entry for an unlisted machine.

## Fix

The authority file carries them as comment lines: one minimum for each site, and one for each machine above it. Nodes, the Java client and the examples check them.
An added machine starts at its site's generation, so the site's minimum never falls, and no other site's files change.

A new key in `client.json` or `directory.json` was rejected: 0.4.0 refuses unknown keys, and a program that passes only the authority's PEM to `SiteAccess`,
or `--authority-file`, would have stayed exposed. Deriving the minimum from a node's own directory was rejected too: it would cut off a machine that 0.4.0
added at generation 0 after a rotation. An X.509 revocation list needs serial numbers, which nobody has for the unlisted machine.

## Test

`RevocationTest`, `CityDirectoryTest.machineAddedAfterARotationChangesOnlyItsSite` and `ExampleStubsTest`.

## Cost

It takes effect once `city init` has run and the files are copied. `city status` shows a machine that still has a revoked certificate as unreachable.
curl and other TLS clients skip the lines, and a running Java client keeps the file that it was given.
