# A second start hid a rollback

Found by a model that attacked [the detection of rollbacks](bug-unmarked-rollback.md) on real processes. A rolled-back origin started without its uplink, was killed, and started again with it. A task ran twice.

The site compared what its peers had heard with the start of its current group only. Each start adds 64 terms, so the second one began above the lost entries.

The ledger now keeps where each earlier group ended, with its nonce, up to 64 KiB or some 3,000 restarts. A position with another nonce, or past that end, is lost.
That needs every nonce that a peer hears to be committed. Envelopes had carried it earlier, so a failover in a group's first commit looked like a rollback; that model had suspected this too.

`RollbackTest.secondStartDoesNotHideARollback` and `nonceThatNeverCommitsIsNotTakenForARollback` show both.

## A start that heard no reply

Found by the model that wrote that fix, by reading. A peer kept only the highest earlier position. If it heard the first start, which died before it had stored the reply, that start's position replaced the lost one, and the task ran twice.

A peer now keeps one position for each earlier group, and sends them all until the current group echoes such an envelope. A leader that finds a loss echoes nothing, so the echo needs no field of its own.
Past 512 bytes, about 25 groups, it keeps the oldest ones and the newest. Envelopes are now shorter once the check is done.

`RollbackTest.startsThatHearNoReplyDoNotHideARollback` fails without it.
