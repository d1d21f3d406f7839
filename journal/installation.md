# Installation and live changes

## Problem

Only the benchmark launcher could write a node's files, and a node read them once. Any change meant restarting the whole
city. A replica halted if its log named a machine that its directory lacked. SIGTERM stopped tasks without telling the
leader, so they waited out the lease as after a crash, and a restarted voter was ready before it had rejoined.

All figures: Temurin 25 on 32 shared virtual CPUs at a load average of 50 to 250, so the times are pessimistic.

## How a change reaches a node

| Option | Verdict |
|---|---|
| Rolling restart only | Rejected without building it. Every node of the city must learn of a new machine, so adding one would stop all 15,000 tasks once, and rotating the authority three times. |
| Replicate the directory in each site's log | Rejected. A node needs addresses and certificates before it can reach its log, so files remain, and versions still differ between sites. |
| Reload on SIGHUP | Java has no supported signal API, and it is one more step on every host. |
| **Poll the files** | Six `stat` calls a second. Copying is the whole procedure. |

Polling has no acknowledgement, so a node reports a digest of what it loaded. We first planned a revision number in the
directory file, but a node with the new directory and the old token file would have confirmed it.

A leader's parts copy from the directory when they are created. Instead of making each updatable, a reload starts a new
term, which is the best tested path. A leadership transfer could land on a node with the older file, so the leader
elects itself again. Mixed versions are then reduced to a known case: a machine or site that the ledger names and the
directory lacks is one that has crashed. 500 seeds in which each node flips between four directories during offloads
broke no promise (`ReconfigurationTest -DseedCount=500`).

Lease witnesses needed more. A three-site city that lost a site kept it as the only witness, so no lease could ever be
revoked, and a city that grew from two sites never got one. Both now use the existing exchange of witness sets.

## Revocation

Removal from the directory does not cover a replacement under the same index. A list of serial numbers would grow by
the machine count at every rotation. The serial number therefore starts with a generation, and the directory holds one
minimum per node.

## Results

Three sites of three processes from the archive, TLS on the API, the process executor. Three clients submit, offload and
cancel in a loop, and try the next node only when a connection fails. Three runs:

| During | Requests | Not placed | Longest wait, s |
|---|---|---|---|
| Three capacity changes | 482, 496, 402 | 0, 0, 0 | 0.96, 0.15, 0.31 |
| Rotation of the authority | 507, 560, 505 | 0, 0, 0 | 0.29, 0.11, 0.19 |
| Rotation of tokens | 545, 456, 440 | 1, 0, 0 | 2.34, 0.13, 0.18 |
| Rotation of certificates | 425, 427, 390 | 0, 0, 0 | 0.19, 0.12, 0.17 |
| Rolling restart | 503, 539, 547 | 2, 0, 0 | 2.29, 1.46, 1.09 |

The first run shared the host with a build and two other tests and recorded no timeline, so its 503 during the token
rotation and its two `task_busy` refusals are unexplained. The second run's timeline showed that the long waits of a
restart were connections queued at a port that was bound during the warm-up. The API now binds after it. In the third
run, restarting the clients' first node delayed no request beyond 0.4 s; the 1.09 s came during another node's start, at a
load average of 250.

A later reading found no race in the reload. Files load on their own thread and apply in one task of the event loop, an
unchanged directory starts no term, and no step answers 503. Replacing the token file 33 times under 200 submissions a second
placed all 9,128, each within 0.3 s, with no leader change. The wait of 2.34 s is 0.47 s past the node's own deadline, which suggests a host stall.

From the signal until the task ran again took 0.14 to 0.17 s with SIGTERM and 2.7 to 3.2 s with SIGKILL (six of each,
alternating). Stopping a whole site at once now takes 2.4 s, since nobody is left to acknowledge the release.

`city init` for 2,880 machines took 31 s the first time and 4 s when repeated. Their directory file has 389 kB, so
copies would take 1.1 GB; with hard links the output is 85 MB.

## Start-up of client commands

`status` of one site, three alternating runs, in seconds:

| | Elapsed | CPU |
|---|---|---|
| Default JVM | 1.48, 1.42, 1.41 | 2.6 |
| C1 only, serial GC | 0.94, 1.22, 1.08 | 1.4 |
| Also a dynamic class archive | 0.73, 0.77, 0.59 | 0.9 |
| Also an AOT cache instead | 0.89, 0.80, 0.59 | 1.1 |
| **Also a static class archive instead, through the launcher** | 0.67, 0.58, 0.71 | 0.9 |

The three caches are equal within the noise. The static archive is built by a separate process from a class list, so
the training command's output and exit code are untouched.

An installed node gets no AOT cache. It saves 1.4 s of CPU per start and costs a 30 s training run of nine JVMs on each
host ([jvm-flags.md](jvm-flags.md)), which pays only for hundreds of nodes on one host.
