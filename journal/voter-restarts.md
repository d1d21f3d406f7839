# Voter restarts

## Problem

Raft assumes that a disk remembers. In a trial, a MicroRaft node that came back empty under its old id helped elect a
lagging peer, and committed writes were lost. A disk restored from a backup is worse, since the node cannot detect it.

## Identity

| Option | Result |
|---|---|
| Resume the old identity | Loses writes, as above |
| Resume unless the disk is empty | Misses a stale disk |
| Resume, but vote only after catching up from a leader | That leader may be deposed. MicroRaft also keeps the old match index, so the node never caught up |
| A new incarnation at every start | Chosen |

The price is that two restarted voters cannot continue without the third. In return, terms and votes are never synced,
and the disk is read only by a recovery.

## Order of a replacement

The first plan promoted the learner and then removed the failed voter, to avoid running with two. Analysis rejected it:

- With four voters, one of them dead, the promotion needs the learner's acknowledgement. One machine that crashes
  twice would stall two healthy voters.
- MicroRaft commits with two of four voters. Let B hold an uncommitted removal of A from an earlier term. A can commit
  with D, while B is elected by C under its three-voter membership.

So the failed voter is removed first, once the learner has caught up. Two voters tolerate no failure, but neither did three with one dead.

## Who must be present for a recovery

The starting rule was "all voters of the newest log". Working through the two-voter step showed three gaps. In each, one
bad disk hides a committed entry. Each rule was then disabled alone, to check that a test notices:

| Rule disabled | Detected by |
|---|---|
| All required nodes, instead of all but one | 204 of 1,500 fault seeds |
| A learner keeps its old log until the new one is as new | 1 of 1,500 fault seeds; `recoversEntryHeldOnlyByRejoiningNode` |
| The learner is required while there are two voters | `waitsForLearnerWhosePromotionMayHaveCommitted` |
| The previous membership's voters are required | `waitsForVoterWhoseRemovalMayNotHaveCommitted` |
| The nodes of an earlier fence are required | `waitsForFounderOfGroupThatMayHaveCommitted` |

The last three need several faults within a few milliseconds, so they have directed tests.

Considered and dropped: letting only a voter found the new group. A learner can hold the newest log, and then nobody could.

## First boot

A bootstrap flag gets left in a service file, and then an empty disk starts a second history. First boot is instead the
ordinary recovery with empty logs. That alone would fail if the first three machines were replaced after the voters had
moved elsewhere, so standbys store a commit point and a founder gives them 750 ms to answer. The remaining gap is three
empty initial voters that are cut off from every other node.

## Fault test

`SiteLogFaultTest` runs sites of 1 to 7 nodes through 75 faults under load: crashes around writes, syncs and sends, torn
writes, one stale or empty disk, pauses, slow disks, one-way partitions, loss, duplication and delays up to 3 s. It checks
a hash chain of the entries, that no append commits without its predecessor, that no deposed leader is confirmed, and that
all voters are back 10 s after healing.

It found two bugs, both sends to the node itself. A one-node site probed its own voter. In 1 of 3,000 seeds a delayed
status made a voter's dead earlier incarnation a learner, and that voter then became the leader. After the fixes, 40,000
seeds passed. Forced recovery has directed tests only, and the protocol has not been model-checked.
