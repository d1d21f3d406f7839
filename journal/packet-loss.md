# Packet loss between sites

## Problem

A pair of nodes has one TCP connection, so a lost packet stalls every frame behind it. With 7 sites 30 ms apart and 1% loss, release 0.1.0 had a p99 wait
of 345 ms. The targets are 195 ms, and 150 without loss.

## Method

`scenario generate --shape equidistant`: 400 offloads from two sites in 10 s. Three cities ran side by side, each on 21 virtual machines of 2 cores, and each ran
every row once. `cluster init` got a copy of the city with `rtt_ms` 0.01, and the network supplied the delay and the loss. It did so on every link of the two
origins, but not among the five hosts, inside a site or to the driver. The build was 4a7d8587 with 1e7e8289. Every run placed all 400 with no violation.

The floor is two round trips, 60 ms. With the tunnel's 2 ms in every exchange inside a site, the median was 82 to 91 ms in every row.

| Design, with 1% loss | p99 of each city, ms | Longest wait |
|---|---|---|
| Release 0.1.0 | 355, 230, 170 | 505 |
| **No change to the transport** | 168, 160, 142 | 325 |
| Duplicate each envelope through another voter of the receiver | 157, 160, 121 | 257 |
| Hedge: the same, only if the socket has unacknowledged data after its round trip plus 10 ms | 149, 143, 160 | 210 |
| `TCP_RTO_MIN_US` of 10 ms instead of 200, which needs Linux 6.15 | 170, 178, 165 | 245 |

| Without loss | p99 of each city, ms | Longest wait |
|---|---|---|
| Release 0.1.0 | 114, 132, 124 | 163 |
| With that socket option | 106, 136, 103 | 153 |

## Decision

The unchanged transport meets the target, so 8b267daf removes all three. The p99 of 400 requests is the fifth longest, and the designs differ by no more than
the cities do. Duplicates double the envelopes, and hedging costs a timer and two system calls for each, also without loss. Hedging had the shortest
maximum, so try it first if that matters. We expected the socket option to win. We did not verify that the kernel applied it.

We did not isolate why this build beats 0.1.0. Up to 11 of its 400 answers were `preparing`, which 0.1.0 does not have.

## Slow syncs: not measured

A cap of 200 disk operations a second was meant to give syncs of 40 ms. A probe then showed 10 ms for consecutive `fdatasync` calls into allocated space, and 1 ms after a pause.
The p99 was 117, 147 and 152 ms, against 144, 154 and 168 for 0.1.0. That says nothing about the target of 400 ms with syncs of 40 ms,
which [later runs missed](separate-hosts.md#slow-syncs-the-target-is-missed).
