# Peers of another release

## Problem

An unknown packet type, log operation or ledger record halted a node, and a frame with an unknown body closed its
connection. So no release could add anything and be rolled out one machine at a time.

`MessageFuzzTest` mutates a simulated site's real messages by their descriptors. Without the changes below:

| Mutation | Failing seeds of 30 | Of 3,100 afterwards |
|---|---|---|
| An unknown field in every nested message | 30 | 0 |
| An unknown enum value or oneof case, or a negative number | 30 | 0 |
| Any value, truncation or changed byte; only halts and hangs count | 11 | 0 |

The first row was a surprise. Protobuf keeps unknown fields and compares them in `equals`, and groups, members and fences
are compared as messages. They are now discarded while parsing.

## Invalid messages

Catching exceptions around MicroRaft is not enough: it catches its own and continues with half-updated state, and some
values do not throw at all (a chunk count of 2^31 allocates a set of that size). So each message is validated first and
dropped whole, which Raft treats as a loss. A false but well-formed message is not detectable without Byzantine agreement.

## A log that a node cannot apply

| Option | Verdict |
|---|---|
| Skip the record | The node could later lead with a wrong ledger |
| Parse each entry before acknowledging it | Puts the parse back on the commit path, from which `burst-cpu.md` removed it, and misses failures that depend on the state |
| Keep voting without applying | It cannot take snapshots, so its log fills. With the longest log it can block every election |
| **Leave the group, and try again after 30 s** | Reuses what a restart does. Its disk still counts in a recovery, and its tasks keep running |

Two cases needed more. A withdrawn node with the lowest index would win every tie for founder, so its status says that it
has withdrawn. And a founder saved its new group's log before installing the snapshot, which would make an unreadable log
the newest; it now installs first.

The ledger stores an unknown enum value without complaint, and the node would fail on it only once it leads. So a follower
scans each entry and snapshot for those when it applies them, off the commit path: about 0.7 µs per row under C1, beside
0.6 to 1.2 µs for the parse (a loop over one batch of 20 rows, on a shared machine).

A failure on a leader's own entry is still fatal, since that is a defect. The random simulation fails on any withdrawal.

## Learning that all voters understand a format

A format number in each entry would have to survive re-encoding and recoveries, and a gate in this release would be code
that nothing uses. This release only advertises its format, in every message (2 bytes), since healthy voters send no
statuses. A later release raises the format with a record of a new kind, which this one already cannot apply.

## Refusing the first release

The ledger's format number is only in snapshots, and a site's first snapshot is empty. Release 0.1.0 would therefore
have replayed up to 2,047 new entries and ignored their new fields. The file header's version is what it checks first, so that became 2.
