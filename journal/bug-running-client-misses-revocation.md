# A running client did not see a revocation

Found by the model that added revocations to the authority file, by reading.

## Symptom

A dashboard or Java client kept sending its token to a machine whose certificate had been revoked, until it was restarted.

## Cause

`SiteAccess` had only the file's text, and a certificate was checked only in the handshake of a connection that can last for months.

## Fix

`SiteAccess.withAuthorityFile` names the file, and every command uses it. `SiteAuthority` reads it before each new connection and once a second for each open one, off the event loop.
A change makes a new TLS context, so no session is resumed, and closes the connections that it no longer accepts. A missing or invalid file changes nothing, and a shorter one takes back no revocation.

Having the nodes send revocations was rejected: a client that talks only to the revoked node would never get them.

## Test

`RevocationTest.runningClientLeavesANodeOnceItsFileRevokesIt`.

## Cost

One small read a second for each connection. A program that passes the text must switch to the new method to gain. curl and other TLS clients still skip the lines.
