# Running without a quorum

[Six voters](six-voters.md#the-fallback-committee-is-gone) have replaced this design.

## Problem

Only a leader renewed worker leases, so a site that lost two voters stopped every task within 3 s, on healthy machines too.
One dead voter and one restarted one kept it so until an operator acted.

## What is impossible

We wanted two things: tasks outlive two dead voters, and a leader with a quorum restarts the tasks of dead machines however few
machines are left. In a site of five, cut `{v1, v2}` from `{v3, s1, s2}`. The larger side sees two dead voters and must keep
running. The smaller side has a quorum, sees three dead machines, and must restart their tasks. Both cannot hold.

In general, every set of machines that can keep a task running must intersect every set that can restart it. With `n` machines:

| Option | Keeps running with | Restarts with | Verdict |
|---|---|---|---|
| The leader alone, as before | A quorum | A quorum | |
| A majority of the machines | Any minority dead | A quorum and a majority | A site of 24 that loses a rack of 13 restarts nothing |
| A majority of five chosen machines | Two of them dead | A quorum and three of them | Which machines die decides, and the five must follow the voters |
| **All but two** | Two dead | A quorum and any third machine | **Chosen**: only the case above gets worse |
| A refused connection proves a death | | | A firewall that rejects looks the same, and a power loss refuses nothing |
| Other sites break the tie | Two dead, and the WAN up | A quorum and the WAN, or a third machine | Not built: an outage of a site's voters and one of its WAN often have one cause |

"All but two" counts only live machines, since the leader drops a silent one after 2.5 s. So a machine that is out for repair costs no tolerance.

## Design

The ledger names a **committee**: the processes, as node and incarnation, that hold a worker lease. It has `n` members.
`max(3, n - 2)` of them grant a **fallback lease**, and `min(3, n - 2)` **retire** the committee. The two add up to `n + 1`.

A member whose worker lease is 1 s old sends **promises** to the first three members, the **relays**. A promise quotes a reading of the
relay's clock, and says that the member will not retire the committee within 3 s. A relay with enough promises grants what remains of them.
If all members asked each other, a site of 1,000 machines would send a million frames a round, where this takes 6,000.

To restart a silent worker's tasks, the leader commits a committee without it and sends that to the nodes. A node that has it promises
nothing more to an earlier one, and says when its last such promise is over. With enough of those answers, the leader commits that the previous committee is retired.

There is no fence for each worker, and nothing on a member's disk. The first sketch had both, and with them the problem of a disk that forgets a fence.

## Why it is safe

Let a leader clear the executions of worker `w`. Its worker lease is over, as before, and `w` is in neither the current committee nor an unretired one.
There is at most one unretired predecessor, since the leader makes one change at a time. Take any committee `C` with `w`, and any grant under `C`.

1. The grant ends no later than 3 s after the start of each of `max(3, n - 2)` promises. Each promise started at a reading that its member had received before promising.
2. One of these members is on a node that retired `C`. The node said so over 3 s plus drift after its last promise, and makes no later one.
3. So the grant ended before the retirement, which precedes the clearing in the log.

A worker kills what has lost its lease before it takes a renewal of either kind. So a lapsed execution never continues under a later committee.

| Case | Why it holds |
|---|---|
| A partition inside the site | The argument uses no timeout that guesses. A side with a leader and under three members restarts only other origins' tasks, which have no fallback lease |
| A restarted machine, with any disk | A new process is no member of an old committee, so it promises nothing. It answers for its node only after 3 s, when its predecessor's promises are over. This assumes one process for each node at a time |
| A delayed answer | It names the new committee's id, which did not exist before the old committee did |
| A delayed start | A fallback lease covers only what already runs. A worker forgets the order of commands after 3 s, so otherwise an old start could run a task that has ended |
| A failover during a change | Committees are sent only once committed, and a new leader asks again. Members that have different ones pass on the newer, at the relays that seniority keeps in common |
| A change of voters | Committees do not depend on who votes |
| A directory change | A new node joins a new committee. A node that has left the directory counts as retired, which is the operator's way out for two survivors. A removed machine that still runs is harmful only together with a partition that leaves the leader under three members |
| `site recover` | The committee is in the ledger, so it is retired as usual. If the last entries are lost, a worker may now still run an execution that the ledger lacks. So the leader starts nothing on its machines for one lease, and then until no worker reports one. A node that has a higher id than the ledger makes the leader go above it |
| A restore | All processes were stopped, so the restored ledger has no committee |
| Mixed releases | A committee needs ledger format 4, so every later leader honors it. An older worker is no member, and needs no retirement |

A forced recovery that loses entries stays outside the promises: it can repeat a token, and a lost move to another site could overlap before this change too.

## Cost

With a leader, nothing is sent or written, and a placement takes no new step. A machine that leaves or joins costs two records and a frame to and from each node.
The committee is replaced 0.5 s before the silent worker's lease is over, so its retirement adds nothing to a recovery.

Without a leader a worker takes no periodic checkpoint. Only a leader permits deleting a blob, so a task with 1 MiB of state would have written 1 GiB an hour.
