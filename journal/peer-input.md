# Input from newer or faulty peers

## Problem

An announcement with a `MoveCause` that the receiver did not know halted two of a site's three voters: the origin repeats
an announcement to each new leader. No later release could have been rolled out one machine at a time.

The enum was one example. A fuzzer that changes real traffic failed in 120 of 120 seeds on the code without validation:

| First failure | Seeds |
|---|---|
| A log entry over 256 KiB, from a long text, list or unknown field that a row stored | 39 |
| Negative resources committed to the ledger | 30 |
| An unknown enum value, in four places of the controller | 22 |
| An unknown stop reason, in the run recorder | 14 |
| A negative slot count, in the worker | 13 |
| A known move cause that the run record lacked | 2 |

An unknown execution phase also counted as the end of the execution, which was then started again beside itself.

## One boundary

`FrameRules` is a table of ranges, sizes and fallbacks, keyed by the ends of field names. A number without a rule gets its
type's range, so a new message is validated before anyone thinks of it, and `FrameRulesTest` demands a decision for each new
enum, text and list.

| Option | Cost per frame | |
|---|---|---|
| Guards where values are used | | Not built: the failures above arose far from the input, some on other nodes |
| A handwritten validator per message | | Not built: a new field is unchecked by default |
| A walk with protobuf's reflection (`getAllFields`), checking nothing yet | 21 to 26 µs | Too slow |
| **A scan of the serialized frame**, with rules indexed by field number | 2.2 to 3.7 µs | Chosen. Parsing the frame takes 1.1 to 2.1 µs |

Thread CPU time under C1, the node's compiler, on a busy shared machine: 7 rounds over 5,932 frames of simulated traffic, of 92
bytes on average. The scan's figure includes serializing the frame again, which lets the simulator run the same code. Resolving the table takes about 50 ms
at start-up. Raft's frames are not scanned.

## What an unknown value becomes

- Dropping a whole envelope would turn one new message into an expired lease, so the unit is the message, status or command.
- A dropped announcement is declined, or the origin would take the site for unreachable.
- An unknown field of a task's specification or of a request may be a constraint, so it is refused. Elsewhere it is removed, since
  a row would store it, and a probe reply would echo it as if it were understood.
- A refused request gets 503. A 400 would be clearer, but false if a leader with the newer release executed an earlier copy.
- A follower relays an envelope unchanged, because its leader may be the newer of the two.
- Rejecting a running time above its limit was wrong: a host that had accepted the limit itself counted on, and then all of
  its own reports were invalid. Such counters saturate.
- A limit of 2^27 on terms was wrong too: a restore takes the term from the wall clock.

## What valid values could still do

| Found by the fuzzer | Fix |
|---|---|
| Each duplicate probe reply caused a probe. A peer that replied through all three voters made one seed run for 300 s instead of 2 | Requested probes are 2 ms apart |
| One high term, sequence number or clock reading hid all later ones. In 40 of 40 seeds nodes had no worker lease until a restart | Each such order expires after 3 to 5 s without an accepted message |

The first version of the fuzzer restarted every node before its checks, and so missed the second row. Reading for more of that kind
found two others. A host refused, for good, every lease of an origin that had lost all disks; it now accepts a lower generation
that was granted after it stored the higher one. And a lease could start in the future.

A peer that lies with plausible values, such as a false report of a stop, can still make a task run twice. Peers are authenticated, and
the protocol does not tolerate Byzantine faults.

## An exception ends the term

The controller changes only its own copy of the ledger, and only whole transactions leave it, so discarding it is as safe
as a crash. With validation off, a simulated host got one fatal announcement a second for 30 s, while it ran 9 tasks
and took 60 local submissions. Three seeds each:

| After the exception | Failures | Local submissions placed | Restarts of the 9 tasks | Running at the end |
|---|---|---|---|---|
| Halt, restart after 2 s | 14 to 17 | 21 to 30 | 18 to 27 | 0 |
| New term at once | 809 to 849 | 60 | 0 | 9 |
| **New term after 100 ms** | 183 to 192 | 60 | 0 | 9 |
| New term after 500 ms | 47 | 59 to 60 | 0 | 9 |

An exception in the worker, the gateway or the committed ledger is not caught here, since no copy of their state can be discarded.

Surviving must not hide a defect. In the simulator an invalid frame or a failed term is fatal unless the test expects it, so every
protocol test and random seed also shows that the rules accept all correct traffic. A real node logs and counts both.
