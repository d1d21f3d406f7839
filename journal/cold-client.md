# A burst from a new JVM

## Problem

A program's first calls loaded thousands of classes and interpreted TLS, HTTP/2 and Jackson, on the one thread that every request needs.
`tools/measure/time-cold-client` measures it: `surge`, 800 requests from three sites in 200 ms, over TLS, from a JVM with default options and one transport thread.

## What happens before the clock starts

The constructors of the transport and the three clients. They contact no node. After the start come the TCP connections, the handshakes
and the search for each leader.

The warm-up does not remove the cost, but moves it into the first constructor, and adds to it. **A program that counts from its own start gains
little or nothing from it.** It is for a service that creates its client at start-up. The command line and the benchmark's driver skip it.

## Each change

Virtual machines of 8 cores, with the client on its own. One run each; the nodes are new in all of them.

| Client | Hosts | Constructors, ms | Wait p50; p99, ms | Placed |
|---|---|---|---|---|
| 7aebb24 | 15 | 465 | 2,308; 2,383 | 11 |
| HTTP/2 | 15 | 418 | 1,573; 1,719 | 204 |
| Also the warm-up, of 512 requests | 15 | 1,787 | 177; 270 | 800 |
| For comparison, `bench` with its warm driver and open connections | 15 | | 137; 190 | |
| Also handshakes on their own threads, and later nodes with the radius and faster commits | 6 | 1,436 | 117; 169 | 800 |

The first two are far worse than earlier figures on a 32-core host, which we did not reproduce. The last row does not isolate the client. To do that, the same schedule
sent submissions that need no resources to one warm city, five alternating runs each:

| Variant of the last row | Constructors, median ms | Wait p99, ms | Kept |
|---|---|---|---|
| None | 1,209 | 84, 130, 143, 150, 157 | |
| Handshakes on the event loop | 1,218 | 118, 167, 182, 186, 198 | No |
| 128 requests in the warm-up | 1,071 | 252, 252, 254, 277, 285 | No |
| 1,280 requests | 1,538 | 78, 83, 91, 109, 199 | Yes |
| 1,024 requests and eight handshakes, not four | 1,593 | 59, 95, 96, 99, 110 | No: the same gain |
| Also a P-256 key share, as the JDK does by default | 1,392 | 84, 102, 107, 134, 176 | Yes: omitting it gained nothing |
| ChaCha20, since only C2 has intrinsics for AES-GCM | 1,264 | 99, 110, 140, 173, 174 | No |

We expected the handshakes to matter most. The number of requests did: loading the classes is not enough, and the code must be compiled.

## Choices

- The warm-up uses a real loopback socket and the public API, so it cannot drift from the real path. It generates its key, so that none is in the jar.
- Connecting in the constructor was rejected. A node closes an idle connection after 5 minutes, so a real burst would not find it.
- BoringSSL was not tried. It would give every user a native library, and still need the warm-up for the rest.
- A node warms TLS and HTTP/2 in memory at its start, with one handshake a round. We did not measure that by itself.
