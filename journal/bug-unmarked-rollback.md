# A site that started on rolled-back or empty disks ran tasks twice

Found by models that reproduced the project's known limits, and that attacked the fixes for restores.

## Symptom

All disks of a site were rolled back without the `restored` mark, or emptied. Then:

- an origin restarted a task that had moved since, and an emptied one began its tokens again at 10001;
- a host restarted a guest that had left, and repeated a guest's token;
- a witness renewed a lease that it had revoked.

A host and its witness that an operator had removed at a restored origin also ran the forgotten execution, if they returned behind a cut.

## Cause

Each of these sites believed its ledger. Inside a site, a rollback of every disk is the same as a restart.

## Fix

Every such start founds a new group of voters, so the first leader of each group draws a nonce, and the site distrusts what an earlier group stored.

- **Witness.** The origin puts the nonce that it has heard from each witness into its grants, and the host quotes it. A grant needs an unrevoked lease, so any revocation
  comes later than that group's start, and that group has it. This replaces the confirmation that only a restored witness needed. Asking every witness for a confirmation had been rejected,
  since an origin that fails right after a placement would lose the task; the nonce travels with the confirm, so it has no such gap.
- **Host.** A guest's reservation has the nonce of the last group that saw it confirmed or running. Under another nonce it is suspended, and its origin resumes it under a new epoch.
  An origin that hears an older epoch than it has confirmed does the same.
- **Origin.** Envelopes carry the sender's committed position, and the highest that it has heard from the addressee's earlier groups. A site whose ledger lacks that
  has lost entries, and reconciles as after a restore. It sends no confirm until all sites have replied, or for 3 s.

What failed:

- An echo of the current term counted as a reply. The lost entries had had the same term, so a host that had not yet heard the new group ended the wait. Only a probe reply counts.
- Only the first leader waited for the replies, so a failover skipped the wait, as another model noticed. Every leader now waits until one has become ready.
- The new term began above the one that the peer named. The frame fuzzer overflowed the ids with that. It now comes from the wall clock alone, and a group reconciles at most once.
- On paper: letting a restarted witness renew a lease that the host still holds. The other witnesses may have kept that lease alive, and revoke it later, while the origin counts the forgotten revocation.

## What remains

An origin that hears no site that remembers the lost entries. Take two runs in which it starts with the same disks and receives nothing: after a power cut, and after a rollback to the disks of that moment.
It must act alike in both. If it restarts its tasks, one runs twice in the second run. If it waits, no site without an uplink survives a power cut, which is the more common case by far,
and the mark covers the other. A peer also forgets the positions when it restarts as a whole itself.

Sites of release 0.4.0 take no part. Their ledgers have no positions, and they echo only the term that they heard last, which a restart exceeds by 64 on rolled-back disks too. So nothing in their messages
tells the two runs apart before the host is heard. Two tests of `RollbackTest` are expected to fail for that.

A model suspected that a failover skips part of the wait, since a leader is ready once its candidates are measured. That is ruled out. Up to 129 sites, all are candidates, and a silent one counts only after the same 3 s.
In a simulated city of 130, the leader was ready after 9.3 s, since it probes at most 24 sites per tick. `RollbackTest.failoverSkipsNoneOfTheWaitForASilentPeer` covers the smaller city.

## Test

`RollbackTest`, whose `originThatIsCutOffStartsNothingBesideATaskThatHasMoved` is expected to fail; `WitnessRepairTest.witnessThatLostItsDisksRenewsNoLeaseThatItHadRevoked`;
`ReconciliationTest.removedSitesThatReturnBehindACutRunNothing`. Three tests of `RollbackTest` and `WitnessRepairTest.restartedWitnessRenews...` check for false positives.

## Cost

- After a restart of a whole site, which includes each restart of a site of one node, its tasks start up to 3 s later if another site is unreachable, or if the city has over 129 sites.
- Its guests restart only while their origin is reachable, and it is a witness again only for origins that have heard it since.
- About 20 bytes per envelope.
