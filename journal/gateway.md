# The gateway and the adapters

## The problem

An offload ended an OpenAI client's stream, and its next request was refused. The examples avoided that with a private protocol, in 738 lines for chat and 523 for cameras, which every user had to adapt.

## Decisions

The alternatives were not built.

| Choice | Alternative | Reason |
|---|---|---|
| The gateway keeps the text that it has sent, and the next execution continues from it | Continue from the task's checkpoint | Only the gateway knows what its client has. A crash leaves no final checkpoint, so this also makes a crash and a move one case |
| The checkpoint only warms the winner's cache | Move the KV cache | 512 MiB for 4,096 tokens took 6.1 s at 1 Gbit/s, against 2.2 s of prefill |
| Tool calls and constrained output are held until they are whole | Stream them, and fail at a move | A server applies a grammar from the start of a continuation. What the client has not seen can be generated again |
| The adapter tests at its start whether its server continues a message | A list of servers | A server that ignores the request starts a second answer, which would corrupt the reply silently |
| A task's id is a hash of its conversation's beginning | A table of sessions | Several gateways agree with no shared state |
| The adapter ends an idle task | The gateway cancels it | A gateway that dies leaves nothing behind |
| The adapter's key is pinned through the task's endpoint | Certificates from the city's authority | No secret enters a sandbox, and nothing needs rotation |
| One HTTP/2 connection from each event loop to each adapter | A connection for each reply | A move to a known adapter waits for no handshake, and a token stays on one thread |
| A TCP connection ends with its execution | Splice it to the next one | A byte stream has no boundary at which another process could resume |

## Moves, with real programs

`examples/measure/measure.py chat`: the official SDK for Node.js, a stock `llama-server`, 200 tokens of history, sites 30 ms apart. Six nodes share four cores of a busy 32-core AMD EPYC.
Each move came in mid-reply, and no token was lost or repeated.

| Longest pause, ms | Run 1 | Run 2 |
|---|---|---|
| Offload, twice | 211, 106 | 141, 100 |
| Return, three times | 124, 139, 200 | 152, 111, 119 |
| Drain of a machine; of the site | 134; 152 | 122; 147 |
| SIGKILL of the host's node | 3,308 | 3,282 |

The kill's pause is the worker's lease of 3 s. A chat now needs no code. The camera's three programs have 87 lines, and it lost one frame in each of four moves.

## 10,000 streams

`tools/measure/GatewayLoad.java` plays the clients, the site and 20 adapters on 16 cores, and the proxy has the other 16 of a virtual AMD EPYC. The gateway reads HTTP/2 over TLS, and nginx 1.22 plain HTTP.
nginx and the direct path had 9,900 streams, since a process could open only 20,000 descriptors. Each cell has three runs.

| Path | Tokens a second, thousands | Delay p50, ms | p99, ms | Cores of the proxy |
|---|---|---|---|---|
| Direct | 305, 301, 300 | 2.7, 0.07, 0.06 | 50, 1.7, 1.4 | |
| nginx | 300, 302, 300 | 16, 7.3, 15 | 89, 61, 79 | 8.2, 9.0, 8.6 |
| Gateway, a flush for each token | 100, 245, 271 | 15,041, 10, 544 | 22,315, 492, 7,475 | 7.1, 11.2, 12.5 |
| **Gateway, one buffer for each token, flushed after the loop's input** | lost, 300, 274 | lost, 27, 3.4 | lost, 485, 82 | lost, 11.4, 11.3 |
| The same on 8 cores | 303, 313, 325 | 40, 55, 32 | 169, 1,522, 1,100 | 7.8, 7.2, 7.8 |

"Lost" is a run whose line was cut from the output. Its next phase had a p50 of 14 s, so it had collapsed like the first run above it. The two changes were not measured apart.

**This host could not show whether the target of 2 ms at p99 can be met.** Its hypervisor withheld 250 to 1,370 core-seconds in each run of 130 to 180 s, most in the two that collapsed.
nginx needs 28 µs of processor time for a token, for little more than a read and a write. The gateway needs 38 to 41 µs, and about 24 µs once it is behind and joins writes.
Where the count is under 300,000, the generator itself fell behind, so those delays are too low.
A profile at 2,500 streams had no method above 8%. [The next attempt](gateway-token-path.md) met the target.

In all nine runs, 30% of the streams then moved in 10 s, and **no stream failed, or lost or repeated a token**. With a cutover of 50 ms, the pause's p99 was 184 to 258 ms in the four runs on 16 cores that had not collapsed, and 1.1 to 4.1 s on 8 cores.
In the worst run, 39 streams had no token yet when it ended. In a collapse, pings go unanswered for seconds, connections to adapters close, and thousands of replies start again at once. They all continue, but that adds to the load.

## What failed

- The load generator had two threads for each side, and saturated at 92,000 tokens a second. The first comparison measured only that.
- It also stopped compiling within an hour, since no module builds it. `MeasurementToolsTest` now does.

## Left open

- vLLM and DeepStream are only read from their documentation. No real model has made a tool call through a move: that is tested with a scripted server.
- A key's `max_tasks` counts at each gateway alone, and from its start. A count for the site would need the key in each task's row.
- Without `models`, `/v1/models` lists whatever the site has in memory, including models that are not chats.
