# One dead voter and one restart kept a site down

Found by a model that reproduced the project's known limits on real processes.

## Symptom

With one of three machines dead, a restart of another by SIGTERM left the site without a leader until an operator acted. So did a power cut after which one voter stayed dead.

## Cause

A restarted voter is never trusted, so a recovery needed all three.

## Fix

A voter that stops in order sends its final log position to one other voter, which keeps it in memory. If it returns with a log that reaches that position, those two hold every committed entry,
and found a group. A stale disk fails the comparison.

Telling both others was rejected. Each could then found a group, one with the real disk and one with a backup taken during that stop, which is when backups are taken.

## What remains

After a crash of the second voter, or a power cut, no fix keeps the promise about one stale disk. Let A be dead, and let an entry be committed on A and B alone. B returns with a disk from before that entry.
B and C then see exactly what they would see if the entry had never existed and B's disk were intact. A rule that recovers in the second case loses the entry in the first.
So the site waits, and its log names the missing node and `site recover`.

## Test

`DeadVoterTest`. Its `recoversAfterAPowerCut` is expected to fail.

## Cost

One message at each shutdown.
