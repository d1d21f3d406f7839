# The client's HTTP library and failover

## Problem

The load driver sends a city's requests from one JVM, and the wait counts from when a request was due. The client's
overhead is therefore in every published figure, against a p99 target of 250 ms.

## Options

One driver JVM on 4 cores sent offloads, open loop, to 120 sites. A second JVM on 4 other cores ran the real HTTP server
over a service that replied after 40 ms. Each run began with 15,000 requests, as a preload would. Figures are the wait
minus those 40 ms, for three alternating runs. The 32-core host had other load (load average 23 to 27).

| Client | 3,000 in 200 ms: p50, ms | p99, ms | 7,500/s for 5 s: p99, ms | CPU per request at 7,500/s, µs |
|---|---|---|---|---|
| `java.net.http`, two clients | 99, 117, 76 | 165, 229, 141 | 44, 42, 35 | 506, 508, 509 |
| The same, callbacks on the selector threads | 51, 94, 51 | 103, 199, 119 | 25, 34, 14 | 309, 335, 325 |
| Netty, two threads, including the failover logic | 1.5, 1.2, 1.9 | 8.3, 5.2, 9.9 | 5.2, 4.8, 9.8 | 174, 269, 185 |

An earlier series at a load average above 300 was too noisy to use: Netty's burst p99 ranged from 9 to 86 ms.

## Choice

Netty. `java.net.http` would use up half of the target, and has no call that opens connections ahead. The node already
depends on Netty. Each site's client is confined to one event loop, so the failover logic needs no locks.

## Duplicates

Repeating every request after 300 ms triples the requests at a site that is merely slow. A budget of duplicates was
rejected without measuring: when the leader is paused, every open request needs one. The client instead asks whether the
*node* is silent. While it answers other requests, the duplicate waits 900 ms, which still covers one broken connection.

The first version left the silence timer of a winning attempt running, and marked the healthy node as failed 300 ms
after each failover. `SiteClientTest` now covers that.
