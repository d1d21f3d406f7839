# Answering within 2 s without a quorum

**Problem.** In the [promise check](promise-check.md)'s floods, a node without a quorum answered `unknown` after up to 2.2 s,
although its deadline was 1.87 s.

## Cause

A whole session on 4 cores saturated them, and waits reached 3 s, so it showed nothing. We then sent the check's flood, 1,400
new connections a second, to the one surviving node of a site, which had a core of its own and logged its collections.

A full collection of 132 ms made answers late twice:

| When | Which requests | Longest wait |
|---|---|---|
| During the pause | Those whose deadline fell in it | 2,055 ms |
| 1.8 s later | Those that had waited unread in the kernel, so that their age started late | 2,107 ms |

Young collections took up to 64 ms, and the gateway's tick adds up to 25 ms. The median wait was 1,889 ms, so neither the accept
queue nor the client adds a steady delay. The check was right.

## Options

| Option | Result |
|---|---|
| Count the age from the kernel's last receipt (`TCP_INFO`) | Chosen. The second peak disappeared. It costs one system call per request. |
| Answer at 1.6 s if no leader has been heard for that long | Chosen. The margin is 400 ms instead of 130. |
| An earlier deadline for every request | Not tried: it would overtake the leader's own `started: false` at 1.8 s. |
| No full collection while requests are open | Not tried: under steady load there would be none until the heap is full. |

| 33,600 requests, one run each | Late | p99 | Maximum | Longest collection in the flood |
|---|---|---|---|---|
| Before | 255 | 1,982 ms | 2,107 ms | 132 ms |
| Both changes | 0 | 1,658 ms | 1,732 ms | 90 ms |

## What remains

- A failover that takes between 1.6 and 1.87 s now gives `unknown`.
- A node that hears its leader but gets no reply still has a margin of 130 ms.
- Seed 106 again, with its 15 nodes and clients on 4 cores at a load average of up to 289, had host stalls of up to 1.25 s. Its 724 late
  answers were all within a stall. Ten answers were `unknown` although the site had a quorum, which the check counts as violations.
