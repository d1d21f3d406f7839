# A dead guest stayed `ready` after a forced recovery of its host

**Found by** a model that checked a record of requests and statuses against the promises.

**How it showed.** Two voters of a host were killed, one with the guest, and `site recover` followed at once. The origin showed the task as `ready` for 4.1 s, against 1.9 s without the recovery.

**Cause.** The reconciliation releases every guest, and only a confirmed reservation was reported with its machine's silence. So the status said that the progress was unknown, the origin kept the readiness, and the lease requests counted as contact.

**Fix.** A reservation that is being released is reported with that silence too.

**Test.** `ReconciliationTest.forcedRecoveryOfAHostKeepsNoDeadGuestReady`, which failed in two of its four phases.

**Cost.** One more status for each such reservation on a machine that falls silent.

## A guest of the surviving machine

Found by another model that checked such a record. The reconciliation stopped that guest, and its origin showed it as `ready` for 4 s after its exit, and throughout a stop of 6 s.

**Cause.** A reservation that was being released was reported as ready. At the exit it was removed, and a reconciling site withholds the message that it is gone.

**Fix.** Such a reservation is never reported as ready, and a reconciling site reports the exit before it removes the reservation. That status frees nothing at the origin.

**Test.** `RecoveredHostReadinessTest`, of which five cases of six failed before.

**Cost.** One more status for each guest that a reconciliation stops.
