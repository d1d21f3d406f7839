# A token's path through the gateway

## The problem

With 10,000 streams of 30 tokens a second, the gateway may add 2 ms at p99. [It added 82 ms to seconds](gateway.md#10000-streams), on a host so oversubscribed that nginx added 61 to 89 ms.
A quiet host showed that the host was not the only cause: every one of three runs had a phase with a p99 of 0.9 to 2.1 s.

## Where the time went

A profile with kernel stacks, at 2,500 streams on four cores. The earlier one had only Java's methods, and found nothing.

| Share of the gateway's processor time | Before | After |
|---|---|---|
| The write to the client, which on loopback includes the client's TCP input | 33% | 40% |
| The read from the adapter | 9% | 13% |
| Waiting in `epoll` | 5% | 8% |
| Decryption | 7% | 5% |
| Parsing the token's line | 11% | 0 |
| Storing its text, and formatting its chunk | 13% | 9% |
| **Growing the heap, on the event loops** | 6% | 0 |
| The rest: mostly HTTP/2, and Netty's pipelines | 16% | 25% |

The heap's growth was the likely cause of the stalls. ZGC may use a quarter of the host's memory, and commits each new page in the thread that allocates it.
In a virtual machine those page faults are slow, and an event loop that waits for them delays 625 streams.

## The changes

1. The heap starts at 512 MiB, touched in advance, and ZGC tries to stay within that. Netty's leak detector, which records stack traces, is off.
2. A part that has only text travels as `COUNT TEXT`, with the text escaped as in JSON. The gateway copies those bytes into the client's chunk, and into the reply's prefix.
   It decodes the prefix only for a continuation, a slow client or a reply without a stream. Any other part is still a line of JSON.
3. Netty's epoll transport and BoringSSL, which the node already uses.

## Result

`tools/measure/gateway-load MODE 10000 16-31 0-15 DIRECTORY`, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Old and new alternated.
One process is the clients, the site and 20 adapters. The gateway reads HTTP/2 over TLS, and nginx plain HTTP with 16 workers. nginx and the direct path had 9,900 streams, since a process could open only 20,000 descriptors.
In the first round, the hypervisor withheld 1.4 to 2.6 cores, and in the others under 0.05. Every run carried 301,000 to 304,000 tokens a second.

| Path | Delay p50, ms | p99, ms | Cores of the proxy |
|---|---|---|---|
| Direct | 0.04, 0.04, 0.04 | 0.17, 0.13, 0.14 | |
| nginx | 0.17, 0.12, 0.12 | 2.47, 0.27, 0.28 | 9.2, 8.9, 9.0 |
| Gateway before | 3.12, 0.80, 0.67 | 2,122, 974, 9.3 | 13.4, 12.7, 12.6 |
| **Gateway** | 0.51, 0.45, 0.44 | **2.37, 1.13, 1.03** | **9.9, 9.4, 9.6** |
| Before, while 3,000 streams move | 1.29, 0.59, 0.83 | 51, 20, 872 | 13.0, 12.2, 13.2 |
| Now, while 3,000 streams move | 0.79, 0.59, 0.60 | 12.8, 7.2, 12.5 | 11.9, 11.9, 12.2 |

So it adds 0.9 and 1.0 ms on a quiet host, and 2.2 ms in the round in which nginx added 2.3 ms. It takes 5 to 8% more processor time than nginx.
The gateway's delay includes the mock adapters' encryption and their deferred flush. nginx's source writes each token at once.

## What stands in the way

- System calls take 61% of the processor time, and each token needs a write of its own. nginx, which does little else, needs 30 µs for a token, and the gateway 31 µs.
- The first wave of moves raises the p99 to 7 to 13 ms. The compiler then takes 8% of the processor time, for code that had not run before. A later wave was not measured.
