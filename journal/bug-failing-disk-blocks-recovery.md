# A voter with a failing disk kept its site from recovering

**Found by** a model that tested the operator's tools from outside.

**How it showed.** One voter's syncs took 1.5 s, or stalled. After an orderly restart of a second voter, the site served nothing for as long as it was
watched, 80 s, and `site recover` answered that it had a quorum. Beside a dead voter, the same restart took 10 s.

**Cause.** A vote needs no disk, so the healthy and the slow voter kept electing a leader that could commit nothing. Each such leader ended the recovery, and
refused a forced one. The slow voter was also present, so a recovery required it. Last, the leader had appended the restarted node as a learner, and the proof of a
quorum by two voters applied only to a committed membership.

**Fix.** A voter of three whose sync has taken 0.9 s, or whose last two did within the past 5 s, neither votes nor founds a group, and the others count it as
absent. To them that is a loss of messages, which is always safe. The proof now also holds if the last change only added a learner to three committed voters: each
later commit, of a removal or a promotion too, needs one of the two.

**Tried first.** Abstention alone. The site still waited, because of the learner.

**Tests.** `StalledFollowerTest`: five cases fail without the abstention. A sixth shows that one stall beside a dead voter stops no task.

**Cost and limits.** A site whose disks all take over 0.9 s twice in a row elects a leader up to 5 s later. `TOLERANCE` [counts no such voter](bug-tolerance-counts-slow-disk.md).

**After a crash, found by a model that tested the fix from outside.** The abstention ends every 5 s, since only a sync can show that the disk has healed. `site recover`
then saw the next leader, and refused two of four orders. It now counts only a leader that has committed in its term.
`StalledFollowerTest.forcedRecoveryWorksAfterACrashBesideAFailingDisk` gives the order at each phase.
