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

ZGC may use a quarter of the host's memory, and commits each new page in the thread that allocates it. An event loop that waits for those page faults delays 625 streams.
That was my guess for the stalls. It is unconfirmed: the new code, which allocates less, did not stall without the heap's options.

## The changes

1. The heap starts at 512 MiB, touched in advance, and ZGC tries to stay within that. Netty's leak detector, which records stack traces, is off.
2. A part that has only text travels as `COUNT TEXT`, with the text escaped as in JSON. The gateway copies those bytes into the client's chunk, and into the reply's prefix.
   It decodes the prefix only for a continuation, a slow client or a reply without a stream. Any other part is still a line of JSON.
3. BoringSSL, which the node already uses. Netty's epoll transport was [tried and removed](#each-change-by-itself).

## Result

`tools/measure/gateway-load MODE 10000 16-31 0-15 DIRECTORY`, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Old and new alternated.
One process is the clients, the site and 20 adapters. The gateway reads HTTP/2 over TLS, and nginx plain HTTP with 16 workers. nginx and the direct path had 9,900 streams, since a process could open only 20,000 descriptors.
In the first round, the hypervisor withheld 1.4 to 2.6 cores, and in the others under 0.05. Every run carried 301,000 to 304,000 tokens a second.

| Path | Delay p50, ms | p99, ms | Cores of the proxy |
|---|---|---|---|
| Direct | 0.04, 0.04, 0.04 | 0.17, 0.13, 0.14 | |
| nginx | 0.17, 0.12, 0.12 | 2.47, 0.27, 0.28 | 9.2, 8.9, 9.0 |
| Gateway before | 3.12, 0.80, 0.67 | 2,122, 974, 9.3 | 13.4, 12.7, 12.6 |
| Gateway, with epoll | 0.51, 0.45, 0.44 | 2.37, 1.13, 1.03 | 9.9, 9.4, 9.6 |
| **Gateway**, in a later series | 0.45, 0.46, 0.71 | **1.46, 1.39, 5.28** | **9.5, 9.8, 10.5** |
| Before, while 3,000 streams move | 1.29, 0.59, 0.83 | 51, 20, 872 | 13.0, 12.2, 13.2 |
| With epoll, while they move | 0.79, 0.59, 0.60 | 12.8, 7.2, 12.5 | 11.9, 11.9, 12.2 |
| Now, while they move | 0.64, 0.96, 1.64 | 10.7, 13.5, 25.9 | 12.2, 12.0, 12.3 |

So it adds 1.3 ms on a quiet host, and takes 7 to 9% more processor time than nginx. In the run with 5.28 ms, the hypervisor withheld 2.7 cores.
The gateway's delay includes the mock adapters' encryption and their deferred flush. nginx's source writes each token at once.

## Each change by itself

| Variant | p99, ms: steady; in the moves | Cores, steady | Runs |
|---|---|---|---|
| As it is | 1.4 to 1.5; 11 to 13 | 9.5, 9.8 | The two quiet ones |
| Without the heap's options | 1.1; 18 | 10.2 | One |
| With the JDK's TLS | 14.7; 234 | 11.3 | One, and void: 4.6 cores were withheld |
| With epoll | 1.0 to 1.1; 7 to 12 | 9.4, 9.6 | The two quiet ones |

Unparsed text was not measured alone, except by its share of the profile.

Epoll gained 0.3 ms, but a tunnel between two gateways then lost the end of a 20 MiB stream in 13 of 24 tries, against none of 8 with NIO.
The TLS channel's output was shut down while writes were pending, with either TLS provider. The reason was not found.

## 3,000 moves in a real city

`tools/measure/gateway-load city 10000 26-31 0-25 DIRECTORY 100`: 29 nodes with the compact JVM profile, 29 real adapters and their mock servers, and the clients share 26 cores.
So a stream has only 10 tokens a second. The origin gets 100 sheds of 30 tasks in 10 s, and the run ends 2 s later.

| Run | Data on | Steady delay p99, ms | Streams that had moved at the end | Their pause p50; p99, ms | Streams without a token at the end |
|---|---|---|---|---|---|
| 1 | tmpfs | 13 | 1,830 | 2,637; 4,863 | 0 |
| 2 | tmpfs | 70 | 0 | | 10,000 |
| 3 | One disk | 16 | 0 | | 10,000 |

**This misses the target.** No connection closed, and no token was lost or repeated. But in runs 2 and 3, all tokens stopped about 3 s into the sheds.
The nodes logged 16 or 17 exits of model servers, and 2 or 3 kills by a watchdog. The gateway still used about 4 cores.
The guess is that the origin's leader saturated and its workers' leases expired. That is untraced, the logs were not kept, and the runs ended before they could show whether the replies continue.
Next: keep the logs, wait for the streams after the last shed, profile the leader and the gateway, and give the origin's voters cores of their own.

An earlier run with 300 streams lost two replies. Nodes on one host share a range of ports, and 64 tasks failed to bind theirs. An adapter's tasks now share one listener, and the runs above logged no such failure.

## What stands in the way

- System calls take 61% of the processor time, and each token needs a write of its own. nginx, which does little else, needs 30 µs for a token, and the gateway 32 µs.
- The first wave of moves raises the p99 to 11 ms or more. The compiler then takes 8% of the processor time, for code that had not run before. A later wave was not measured.

## 3,000 moves, after overloaded leaders keep their leases

45336bc8, on a host of 32 cores that ran nothing else, with 10,000 streams at 10 tokens a second. Every run placed and continued all 3,000, closed no connection and sent no token out of sequence.

| Run | Streams that were silent for the last second | Pause p50; p99; maximum, ms |
|---|---|---|
| 1 | 0 | 1,634; 5,551; 6,651 |
| 2 | **316, so it failed** | 1,626; 6,935; 7,855 |
| 3 | 0 | 1,876; 5,023; 6,799 |

The stall of all streams did not recur, which three runs cannot exclude. The second run's cause [follows](#the-silent-streams-were-the-mock-servers).

## The silent streams were the mock server's

We read the gateway for a lost wake-up, and found none. The tool then got to name the server of each silent stream, and to wait for it. The silence came back in 2 of 6 runs at full size, and in 1 of 3 at half of it.
Each time, **all streams of one server** had stopped within 0.2 s of each other and never continued, and no node had logged anything.

The mock server's timer iterated over a set of streams. A write to a connection that an adapter had just closed failed at once, which removed that stream from the set. The exception ended the timer, and Netty keeps such an exception to itself.
By itself, the old server fell silent after 20 closed connections, and the repaired one not within 3,000.

The product's part: an adapter waits 600 s for a silent server, since a prefill or a queue can take that long. Only the model's `probe` ends that sooner. It is a known issue.

## Where a pause goes

With 5,000 streams on 16 cores, and the gateway's own log lines, in ms:

| Step | p50 | p99 |
|---|---|---|
| The cutover until the reply is interrupted, which is no part of the pause | 55 | 2,934 |
| `handed_over` until `started`; from there until `ready` | 133; 261 | 499; 1,270 |
| `ready` until the gateway's request | 57 | 168 |
| **That request until its first token** | **2,388** | **4,918** |

The adapters took 6.5 of the 13 cores that they shared with the nodes, the mock servers and the clients, and 11.4 were busy before any move. A winner's adapter had been idle, so it compiled its code just as the moves arrived,
and a new reply needs several turns of its starved loop. One adapter by itself, while 400 replies of 10 tokens a second begin in 8 s:

| Adapter | Processor time: until loaded; of those 8 s | Then, for each token |
|---|---|---|
| As it was, with C1 | 3.3; 6.4 s | 112 to 126 µs |
| Without Netty's leak detector | 3.4; 5.6 s | 113 to 127 µs |
| With C2 | 5.9; 13.7 s | 78 to 88 µs |
| **C1, and 300 conversations with a stub while its server loads** (on busier cores) | 6.9; 3.4 s | 102 µs |

On four quiet cores, even the cold adapter's first token took 73 ms at the median, of which the server's interval is 50. So the pauses are this host's saturation. A token's profile is flat: no method has over 3%.
The mock servers now have C1 too, and a connection to an IP address skips the thread for name lookups. Neither was measured by itself.

At full size, alternating, both with the mock's bug and C1:

| | Cores stolen in the moves | Placed | Pause p50; p99, ms |
|---|---|---|---|
| Without the warm-up | 3.8, 3.1, 2.2 | 2,473, 2,723, 2,910 | 1,081; 3,937. 1,308; 3,469. 1,363; 5,763 |
| With it | 4.4, 4.0, 0 | 2,307, 2,373, 3,000 | 690; 4,191. 703; 5,427. 342; 1,428 |

The median pause halved, and the p99 did not change on the starved host. There the origin refused the rest of the sheds, whose streams stayed. No stream broke in any run.

## Each row, at the release

Three runs of 2ce41485 at full size, with the repaired mock server. A loop at idle priority kept each core awake, and under 0.15 cores were stolen.
Each placed and continued all 3,000 streams, and none broke, was silent or had a token out of sequence.

| Run | Pause p50; p99; maximum, ms | A token's delay at p99: before the moves; in them |
|---|---|---|
| 1 | 637; 2,455; 3,697 | 280; 1,576 |
| 2 | 421; 1,262; 1,905 | 221; 1,353 |
| 3 | 307; 1,482; 1,767 | 75; 726 |

The 26 cores of the nodes, adapters and clients are still saturated in the moves, which also delays the streams that stay. Only the second row below ran again for this table.

| Row | Target | Measured | What stands in the way |
|---|---|---|---|
| The OpenAI SDK and `llama-server`, through moves and a kill | Whole replies; 300 ms | Whole; [100 to 211 ms](gateway.md) | Met |
| 3,000 of 10,000 streams move in 10 s | None fails | None, in three runs | Met. Their pauses are above |
| Lines of code: chat; camera | 0; under 100 | 0; 88, in the detector, the sender and the consumer | Met. `tracker.py` has a further 87 |
| 10,000 streams of 30 tokens a second | 2 ms at p99 | [1.3 ms](#result), and 5.3 with stolen time. 7 to 9% more processor time than nginx | Met on a quiet host |
| `apply` of a failing version | One batch; all on the old version; not 0 | [One camera; all 48; 1](rollouts.md#result) | Met |
