# One connection for a burst

## Problem

On 15 hosts, `bench --cluster` placed about half of `herding`, where OpenSSL clients placed 99%. Only odd-numbered origins were slow.

All figures are from virtual machines of 8 cores with a tunnelled network, whose processors differ by up to a factor of two. The driver
had one to itself.

## Cause

The driver's threads were still computing TLS handshakes when the clock started.

- A connection carried one request, so the driver asked for 9,000 ahead. The JDK's handshake took about 3 ms under C1.
- `openConnections` gave up after 5 s and reported success. By then 5,068 and 6,389 descriptors were open, in the two runs sampled.
- Sites go to the driver's four threads in turn, and the odd-numbered origins happen to have 2,156 of the 3,000 requests. Their two
  threads stayed at 100% for 1.3 to 3 s into the burst. A stack dump showed `ECDSAOperations.verifySignedDigest`.

We did not isolate why the burst opened still more connections. The likely reason is that each cancelled probe closed its connection and marked its
node as failed.

## Options

| Option | Verdict |
|---|---|
| A longer timeout for `openConnections`, or more threads | Repairs the benchmark only. A user's burst finds no connections. |
| A batch route | Not built. Every answer waits for the slowest or needs a stream format of our own, and only our client gains. |
| HTTP/2 with `Http2MultiplexHandler` | Not measured. It creates a channel and a pipeline for each request. |
| HTTP/2 with `Http2ConnectionHandler` and a frame listener | Chosen. Both versions share `IncomingRequest` and `Responder`. |

`herding` on 15 hosts, in the order run:

| Nodes and driver | Placed | `deadline_exceeded` | `unknown` | Wait p50; p99; maximum, ms |
|---|---|---|---|---|
| 7aebb24, with a stack dump during the burst | 93.4% | 179 | 0 | 723; 1,394; 1,400 |
| New | 99.8% | 0 | 0 | 296; 592; 701 |
| 7aebb24 | 51.7% | 717 | 727 | 1,641; 2,289; 2,302 |
| New, `--api-tls`: no connections opened ahead | 99.8% | 0 | 0 | 307; 511; 707 |
| 7aebb24 | 71.7% | 844 | 0 | 1,037; 1,839; 1,973 |
| New | 100% | 0 | 0 | 287; 481; 738 |

The new build also had the admission queue and the API's own thread. Its driver held under 300 descriptors. Only its first run was assembled and
checked, with no violation. `SecuredCityTest.answersABurstOverOneConnection` fails over HTTP/1.1 with 84 connections, where it allows 4.

## What it costs the server

1,500 local submissions over plain HTTP to new nodes, after 375 unmeasured ones. Three alternating runs, in µs of processor time a request:

| Spacing | Client | The site's API threads | All threads of its three nodes |
|---|---|---|---|
| 0.1 ms | HTTP/1.1 | 137, 138, 141 | 689, 721, 718 |
| | HTTP/2 | 119, 116, 113 | 614, 644, 579 |
| 2.7 ms | HTTP/1.1 | 418, 360, 461 | 2,768, 2,556, 2,934 |
| | HTTP/2 | 506, 487, 528 | 2,894, 2,871, 3,021 |

Requests that arrive together share a read and a write, and cost less. **One that arrives alone costs about 90 µs more.** 2.7 ms is the mean
spacing at an origin of `herding`, so that scenario gains only where a busy host lets requests accumulate. We did not profile the difference.

## Details that were not obvious

- **Age.** The kernel reports only when a socket's latest data arrived, so after a pause all buffered requests would look new. The client
  sends its monotonic time, and `ArrivalEstimator` keeps the least offset, relaxed by the permitted drift. A bound from the event loop's last
  poll would serve every client, but would age an idle node's requests by a timer interval. Other clients have the limit that pipelining had.
- **No resets.** Netty closes a connection after 200 resets in 30 s, so an overloaded site would lose all open requests. The client
  abandons a stream without one, and closes only a connection that has been silent throughout.
- **Earlier nodes** choose no protocol in ALPN, and reject the plain preface. The client keeps its pool for them, and negotiates again once that is empty.
  Their bursts stay slow: from a new JVM, `surge` placed 209 of 800.
- **The first warm-up over TLS never ended.** It relayed until no buffer was left, and `SslHandler` answers every flush with an empty one.
