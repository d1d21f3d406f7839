# A dead guest stayed `ready` after a forced recovery of its host

**Found by** a model that checked a record of requests and statuses against the promises.

**How it showed.** Two voters of a host were killed, one with the guest, and `site recover` followed at once. The origin showed the task as `ready` for 4.1 s, against 1.9 s without the recovery.

**Cause.** The reconciliation releases every guest, and only a confirmed reservation was reported with its machine's silence. So the status said that the progress was unknown, the origin kept the readiness, and the lease requests counted as contact.

**Fix.** A reservation that is being released is reported with that silence too.

**Test.** `ReconciliationTest.forcedRecoveryOfAHostKeepsNoDeadGuestReady`, which failed in two of its four phases.

**Cost.** One more status for each such reservation on a machine that falls silent.
