# Telling a silent node from a slow answer

## Problem

A site replaces a paused leader in about 70 ms, but the client repeated a request only after 300. A timeout on the answer cannot be shorter: a
healthy placement takes 100 ms and more, and repeating every request keeps a saturated site saturated ([admission control](admission-control.md)).

## Options

| Option | Verdict |
|---|---|
| A timeout of 100 ms | Not built. It repeats most requests of a burst. |
| Repeat when a ping is unanswered | Not built. A busy host can leave a leader unscheduled for that long, and the duplicates would reach the same leader. |
| Poll the other nodes for a new leader | Not built. A site may have dozens of nodes, each needing a handshake. |
| Ping, then one read through another node | Chosen |

A follower holds the read until a leader answers it. If the silent node was only a slow leader, it answers the ping first, and nothing is
repeated. If the read is answered first, the site works without that node. A wrong suspicion thus costs one read, and a hop for new calls until
the node speaks. The ping's timeout grows with the measured round trip, and until there is one, only the old rule applies. That rule also remains for a node
that answers pings but is cut off from its site.

## Results

`stadium-machine-faults`, simulated with three processes per site. Wait p99 in ms, for three seeds, with no violation:

| | Without the detector | With it |
|---|---|---|
| Raft's 300 ms timeout | 448, 450, 407 | 433, 432, 383 |
| Fast elections, the radius and faster commits | 354, 349, 346 | 105, 105, 112 |

In the second row, 39 or 40 requests took over 250 ms without it, and none with it.

On real processes, `small` ran on virtual machines of 8 cores, and the leaders of all four origins failed during the burst. Each pair ran on one machine.
All 240 requests were placed, with no violation. The p99 is the third-longest wait, so it is that of a request that the fault hit.

| Fault | Without the detector | With it |
|---|---|---|
| Pause | 404, 392, 409 | 265, 322, 320 |
| Kill | 184, 170, 158 | 172, 227, 141 |

A kill closes the connection, which the client already noticed at once. After a pause, a request pays for its time before the fault, the election, the read and a
second negotiation, with 42 processes on 8 cores. We did not break that down.

Repeating up to four open requests at once, in place of the read, changed no simulated figure and was dropped.

## A pause under 4,000 submissions a second

One earlier run over HTTP/1.1 had 34 of 48,000 calls late by up to 142 ms, when the client tried the paused leader again. Over HTTP/2, which the client now prefers, it did not recur:
with 18 processes on 4 cores and a pause of 9 s, the longest of 48,000 waits was 1,272 ms, and no outcome was `unknown` (one run, in which 42,099 calls were refused as `overloaded`). HTTP/1.1 has no ping, and was not run again.
