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
