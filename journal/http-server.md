# The HTTP server in a cold JVM

## Problem

A burst may be the first traffic that a node sees, and the API shares the one event loop with Raft and the negotiation.

## Warm-up

`WarmUp` sends requests through an in-memory channel at start-up. Measured: one fresh JVM (C1 only, no AOT cache) with a
service that replies at once, one readiness check, then 75 offloads on 75 connections, a stadium site's share of the
burst. Three alternating runs on a 32-core host with other load (load average about 35).

| Warm-up | Until all 75 are answered, ms | Constructor, ms |
|---|---|---|
| None | 118, 133, 115 | 55, 57, 53 |
| Each kind of request once: class loading and Jackson's introspection | 56, 51, 50 | 610, 605, 576 |
| With 300 offloads | 32, 32, 26 | 676, 722, 708 |
| With 1,000 offloads (chosen) | 24, 18, 21 | 915, 863, 834 |

The guess that 300 suffices, because HotSpot compiles a method after about 200 calls, was wrong by 9 ms. Resident memory
after the burst is 5 MiB higher with the warm-up. It does not reach the socket code or the node's own logic. Handwritten
JSON was not tried: it would duplicate the strict reader.

## Decided without measuring

- Netty's `HttpObjectAggregator` stores a body before any handler sees the token, and sends its 413 out of order under
  pipelining. `ApiConnection` checks the headers first.
- Pipelined requests run one at a time, so that a read sees the write before it. The time in the queue is added to a
  request's age, so it counts toward the 2 s.
- The slow-request timer starts only when a read ends inside a request, so the usual request schedules nothing.

## Against a server library

Netty already parses both HTTP versions. Vert.x 5.2.3, which shares its jars, would replace the routing and the pipelining. A prototype
served `POST /v1/tasks` with the same token check, JSON and stub service, on one event loop. Plain HTTP/1.1 on 75 connections, a
benchmark node's JVM options with no AOT cache, five alternating runs on a shared 32-core host; median (range):

| Server | Processor time to start and answer 1,050, s | A request after that, µs | Anonymous memory, MiB | Threads |
|---|---|---|---|---|
| **`ApiServer`** | 2.0 (1.7 to 2.1) | 51 (45 to 59) | 71 | 15 |
| Vert.x core | 2.1 (1.7 to 2.4) | 49 (47 to 52) | 78 | 17 |
| Vert.x Web, with one route | 2.2 (1.9 to 2.5) | 52 (44 to 56) | 78 | 17 |

Processor time does not differ. The library loses 7 MiB and two threads in every run, which is 2.5 GiB for 360 nodes, so `ApiServer` stays.
The margin is small, and an AOT cache may narrow it. The prototype had none of the limits on unauthenticated connections, and no
request age. TLS, HTTP/2 and other libraries were not measured.
