# An authority file that is a named pipe blocked the client

**Found by** a model that read the fix for [revocations in running clients](bug-running-client-misses-revocation.md).

**Cause.** The client reads the file again before each connection. Opening a named pipe waits for a writer, so no connection was ever opened.

**Fix.** Only a regular file is read again.

**Test.** `SiteAuthorityTest`.

**Cost.** A client with a pipe sees no later revocation.
