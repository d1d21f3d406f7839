# Six voters, five voters, and racks

## Problem

A site of 40 machines depended on three of them, which were its first three and so often in one rack. On real processes, a site of ten answered nothing with
eight machines healthy. After a power cut, one voter that did not boot kept all of its tasks down until an operator came.

The second case is not Raft's limit. One disk may be stale, so a recovery must share **two** disks with every commit quorum:

| Voters | Commit | Recovery | May fail at once | May stay down after a power cut | Verdict |
|---|---|---|---|---|---|
| 3 | 2 | 3 | 1 | 0 | For sites of up to four nodes |
| 5 | 3 | 4 | 2 | 1 | For sites of five. A rack with two of them that does not boot blocks the site |
| **6** | **4** | **4** | **2** | **2** | Two in each of three racks survive any rack |
| 7 | 4 | 5 | 3 | 2 | More cost, and no better after a power cut |

## The rules

The invariant is that every log which compares as newer than a committed entry contains it.

1. A group's size is part of its id. Its commit quorum stays the same while a replacement leaves it a voter short. [Vacancies](raft-library.md#choosing-again-for-six-voters-and-a-pipelined-log) make MicroRaft keep it.
2. A founder is a voter in its log's latest membership, and needs four of that membership's nodes to accept its fence. At most one of their disks is empty or copied.
   If its log lacked a committed entry, the first such entry was committed under that membership or an adjacent one. Two of the four have it, and one of those is not stale.
3. It then asks each of them again, and founds only if the same incarnations answer. Otherwise a node could accept, lose its disk, and help an older group to commit.
4. The new group keeps the membership. An absent voter gets incarnation 0, which no process has, and is replaced as usual.
5. A resize is an entry that names the new voters, followed by a recovery. A founder with that entry needs the quorums of both sizes, and founds the new size only if it knows that the entry has committed.
   Each acceptor stores that knowledge with the fence, so once a group of the new size may exist, no group of the old size is founded.
6. A forced recovery or a restore founds a group of three, which can start from one node, and which then grows by rule 5.

A model of rules 1 to 5 for six voters was searched exhaustively before they were built. It is not in this repository, and does not cover what follows.

## What the fault test added

`SiteLogFaultTest` draws sites of five to eight nodes in up to three racks, and in a second mode changes the number of nodes just before each round of faults. No seed lost an entry. These failed to recover:

| Seeds | Cause | Change |
|---|---|---|
| 1 of the first 100 | Two voters had been absent at a resize, and never had a log. With one emptied disk, three of five counted as empty | A voter without an incarnation has acknowledged nothing, so its disk is trusted |
| 3 of 500 | Five voters, one machine deleted, and a crash while another was being replaced. The recovery needed all four remaining voters | It needs all but one of the nodes that can be in a quorum: the voters, the learner, and the removed voter unless its removal is known to have committed |

Reasoning found two more cases:

- An emptied disk that has accepted a fence looked like that of a new voter. With three voters that is harmless, since every fence needs all of them. With six, two emptied disks could pass
  in a second attempt. A node now stores the epoch of its disk's first fence, and a disk without a log is trusted only if that is no later than the founder's group.
- A group that lacks a voter could not take back a restarted one, except by making its node two voters. It now removes the old incarnation first, which for a moment leaves exactly a quorum.

## Elections

Two followers that notice a failure together settle it: the better one answers the other's pre-vote with its own. Of five, one can collect four pre-votes without hearing the best, and the vote splits.
Each now waits 10 ms for every follower with a lower index. Of 150 failovers after a closed connection, on virtual time:

| | Under 7 ms | Slowest |
|---|---|---|
| All at once | 97 | 335 ms |
| By rank | 147 | 127 ms |

After a silent failure the followers' timers already differ: the median is 280 ms, and the slowest of 150 took 448.

## Racks

The first voters are chosen one by one from the rack that has the fewest. A replacement prefers the restarted voter, and then such a rack. While one rack's failure would end the quorum, and a standby
is in a rack with at least two voters fewer, the leader replaces a follower by it. This applies to three voters too, which then survive any rack if there are three.

## What else counted on three

| Part | Change |
|---|---|
| A large checkpoint was durable on two disks | On three of five or six: one more than may fail |
| A shutdown took a majority of the listed voters for a quorum | It uses the group's quorum, which is larger while six are a voter short |
| Each voter connected to every voter of each peer site: 9 connections for a pair of sites, which would be 36 | Each leader connects to every voter of the other site, which makes 11. One failover still waits for no handshake. Two groups of three keep their 9. An idle connection that a change of leader has left is closed |
| The laboratory's checker excused a site once two voters had failed | It needs three at a site of five or more, and no longer accepts a lease expiry beside two failures |

A new test of three shutdowns, the last 250 ms late, found a race that three voters had too. A voter that was waiting to exit took a new leader's first notice as its permission, although that
notice precedes the workers' reports. The other machines' tasks were then killed without their final states. The first notice of a term now permits nothing.

## The fallback committee is gone

It kept a site's own tasks running after two failures had ended the quorum ([its design](fallback-leases.md)). Two failures no longer end it, so the same promise now also covers guests and answers.
What is lost is a site whose quorum fails while its machines stay up, as when three voters' disks stall. Its tasks stop after 3 s.

A rolling upgrade still needs a remnant. Members of release 0.5.0 that are cut off renew each other's leases, so a new leader that ignored the ledger's committee would run their tasks twice.
`CommitteeRetirement` ends that committee, and a new node answers an old leader's announcements, without which that leader could never restart a crashed machine's tasks. Both can go with release 0.5.0 as a peer.

## On machines of their own

Two questions that one host cannot answer: does a site lose a placement when every machine really loses its unsynced writes, and what do five or six voters cost when none shares a processor or a disk?
Ten virtual machines of 2 cores ran a site of ten in three racks, one of five and one of three, with 3 ms between any two.

| Local submissions, range of four runs | One client: p50, ms | 16 clients: per second; p99, ms |
|---|---|---|
| 3 voters | 19.5 to 21.6 | 537 to 594; 53 to 68 |
| 5 voters | 12.4 to 14.6 | 696 to 756; 40 to 65 |
| 6 voters | 15.6 to 16.3 | 626 to 702; 48 to 55 |

The sites had different hosts, and those differ by more than the sizes do: three voters cannot really be the slowest. Six took about 3 ms longer than five, which may be the hosts too.
That is no reason to give up a rack and a second machine after a power cut, so sites of six or more have no option for five.

`metro-small` then ran with both, alternately, on an otherwise idle host of 32 cores: 08013522, and the same with `GroupSize` limited to five. The options were `--processes-per-site all --idle-s 20`, on tmpfs.

| Each run | Wait p50, ms | Wait p99, ms | Gap p99, ms |
|---|---|---|---|
| 5 voters | (833), 132, 131 | (2,062), 322, 355 | (5,444), 134, 172 |
| 6 voters | 140, 121, 124 | 297, 233, 301 | 123, 92, 125 |

In the first run the hypervisor took 39% of the time, leaders changed, and 65% were placed, with 593 violations. The others placed all, without one.
Five voters gain nothing that shows beside the runs' spread: the leader sends each entry at once to three followers instead of two, and its time goes elsewhere. `metro` itself was not run with five.

Twice, under 30 clients, every machine lost its unsynced writes, and two voters stayed down. The first time a third had a log from before the load. The second time each disk was capped at 400 operations a second.
All 2,959 acknowledged submissions and their cancels were there. The site served 3.1 and 1.3 s after its last node began to listen.

## Faults on real processes

34 processes in nine sites on 8 cores, ten of them in three racks at the site under test, with 390 to 550 stateful tasks. One run each, with no violation.

| Fault | Release 0.5.0 | Now |
|---|---|---|
| The leader and another voter lose power | Down until an operator acts | No `unknown`, the slowest answer in 324 ms. Their 32 tasks ran again within 3.3 s, and no other stopped |
| The leader's rack does | The same | No `unknown`, the slowest in 1,206 ms. Its 20 tasks ran again within 3.7 s, and no other stopped |
| A power cut; two voters do not boot, and a third has an old log | The same, and the repair restarted 22 healthy tasks at other sites | It served 0.9 s after its nodes listened. No `continue` task at another site stopped |

We repeated these on 8 cores with [deferred followers](deferred-followers.md), and added two faults. One run each, with no violation.

| Fault | Result |
|---|---|
| The leader and another voter lose power | No `unknown`, the slowest answer in 164 ms. Their 32 tasks ran again within 3.6 s |
| The leader's rack does | No `unknown`, the slowest in 189 ms. Its 64 tasks ran again within 3.5 s |
| At a site of twenty in five racks, the leader's rack, and a minute later the next leader's | No `unknown`, the slowest in 1,212 ms. Each of 115 restarts came within 3.8 s, and all were of tasks in those racks |
| A power cut; two voters do not boot, and a third has an old log | It served 0.2 s after its last node listened. No `continue` task at another site stopped |
| The leader and two other voters get SIGTERM | They exited within 2.8 s. No `unknown`, the slowest answer in 181 ms, and their 46 tasks lost no work |

## The first placement after a power cut

Four real power cuts had reads 2.7 to 4.1 s after the nodes listened, but the first placement only after 6.2 to 7.5 s, and refusals as `no_site_within_limit` in between.
The difference was one rule. A new leader assumed that its predecessor had granted each worker a lease just before its own start, and a restarted worker waits for the lease of its earlier process, which may only be paused.
So for 3 s every machine counted as full. With no other site in reach, the refusal blamed the latency limit.

| Option | Verdict |
|---|---|
| A worker proves that its predecessor is dead, by its disk's lock or a new boot id | Not for an empty or copied disk, whose earlier process may run on another machine |
| Store the time of each grant | A write for every renewal, and no clock survives the cut |
| **Each acceptor of the fence says how long it has been in no group** | Chosen. They share an intact disk with every quorum, so no leader was confirmed, and no lease granted, since the last of them left or started |

Only the founder's first term uses that time, and not after a forced recovery. It applies only to a worker whose new process has reported. A silent one keeps 3 s from the leader's start, in which it can still bring its saved states.
`SiteLogFaultTest` checks the time against every confirmation. While no worker has a lease yet, a request waits, and ends as `deadline_exceeded` if it cannot wait long enough.

The question for a cluster: with real loss of unsynced writes, is the first placement within 5 s, and is every acknowledged one kept? One host cannot drop the writes.
Eight virtual machines of 2 cores ran a site of ten in three racks, with C1 and simulated tasks, under 14 clients. The leader and another voter, which shared hosts with two standbys, never returned. The builds alternated.

| Seconds after the last node listened | First read | First placement | Refused as `no_site_within_limit` |
|---|---|---|---|
| 08013522, one stale disk | 0.5, 0.2, 0.4 | 4.0, 3.4, 3.5 | 32, 30, 40 |
| **Now** | 0.2, 0.7, 0.4 | **1.3, 1.6, 1.6** | None |
| The same with an empty disk instead | 0.5 | 1.4 | None |
| The same as the second, but the dead machines drop connection attempts | 0.5, 0.7 | 1.4, 1.3 | None |

All 7,151 acknowledged tasks were running 4.5 s after the first read. The earlier runs' slow reads did not recur with either build, and their set-up was not kept, so we do not know their cause.
If another site is down too, the [wait for its reply](../docs/replication.md#after-a-restart-of-a-whole-site) still takes 3 s from the leader's start.

## Shutdowns that would end the quorum

SIGTERM to three of six voters stopped a site of ten, since a voter was replaced only 5 s after its exit. Each replication message now says whether its sender shuts down.

| Option | Verdict |
|---|---|
| Replace every voter that gets SIGTERM | A rolling restart would copy the ledger six times, and move each voter's connections to other sites |
| **Replace them only while those that stay are no quorum, and enough standbys stay** | Chosen. A shutdown of the whole site changes nothing |

A silent voter goes before one that shuts down, since each change needs four live voters. The leader lets no voter exit while the nodes that stay could be a quorum and are not yet.
If the replacement takes over 1.2 s, the site stops its tasks in order, as it does without standbys.

We first did the same for three voters. A site of four that was stopped one node after another then made its standby a voter, and did not start again without it.
The rule also counted silent followers while nobody shut down, so a leader with a backlog added learners.

## A dead machine in a site of six

A plan for six needs all six, and cannot be withdrawn, so such a site kept three voters. It now grows to five after 5 s, and to six when the machine returns.
Without the wait, a forced recovery would resize twice, since the standbys' statuses arrive one by one.

## Connections

A city of 120 sites has 7,140 pairs, each with 11 connections, against 9 with three voters and 9 with five. With about 39,000 within sites that is the 117,705 of the [full-size run](full-size-runs.md), 14% more than with three.
That cannot explain a start that took twice as long, so we left them.

## Open

- `CommitteeRetirement` and `committee.proto` can go once release 0.5.0 is no longer a peer.
