# Moves and outages at the examples' consumers

A run record's service gap ends when the new execution is ready. A user also waits until the gateway has learned the new
endpoint and has connected to it. So the camera and chat examples are measured where their results arrive.

These figures are of the examples' own Python gateways, which [`edgebid gateway`](gateway.md) has replaced.

## Method

`examples/measure/measure-all DIR` runs these steps. The city has eight node processes, five at the origin and three at a site 30 ms away.
A model server loads in 5 s. The camera is H.264 through ffmpeg at 30 frames a second. The chat is `llama-server` with
100 KiB of history, at up to 30 tokens a second. The gateway's connections get the link's delay and partitions; the detector's result datagrams do not.
The host was a 32-core AMD EPYC, shared with other work, and up to six such cities ran at once.

| Step | Frames lost, by run | Camera's longest pause, ms | Chat's longest pause, ms (two runs) |
|---|---|---|---|
| Offload | 2, 2, 2 | 120 to 142 | 200, 261 |
| Automatic shed | 2, 1, 2 | 110 to 140 | 206, 210 |
| Return, three in each run | 0 to 2 | 53 to 91 | 169 to 343 |
| Machine drain | 0, 0, 0 | 42 to 54 | 108, 229 |
| Site drain | 2, 1, 2 | 114 to 139 | 238, 255 |
| Rolling restart of the origin | 0, 0, 0 | 69 to 107 | 186, 200 |
| Change by `PUT` | 0, 0 | 42, 45 | 87, 1,180 |
| WAN cut of 60 s, with `return` | 121, 119, 113 | 4,062, 4,006, 3,801 | |
| Two voters dead for 60 s, three cameras | 0, 0, 0 of about 7,200 | 81 to 106 | |

No token was lost or repeated in 22 moves, 21 of them in mid-reply. With three nodes at the origin, one rolling restart lost 1 frame.

The cause of the chat's pause of 1,180 ms is unconfirmed. A change may be prepared in the server that still runs the session,
where the prefill would compete with the reply for the one thread.

With a single model, the camera's destinations had loaded it before each move. The figures say nothing about a cold destination,
and a WAN cut would cost the load time too at an origin that has unloaded the model.

## Decisions

The alternatives were not built.

| Choice | Alternative | Reason |
|---|---|---|
| The gateway decodes, and sends whole frames | The task decodes | A new execution would wait for a key frame |
| The gateway keeps only the newest frame | It buffers and replays | A buffer turns lost frames into late ones, and would hide the gap |
| The chat gateway sends the reply so far to each new execution | Continue from the checkpoint | Only the gateway knows which tokens its client has got |
| The tiny model counts from 0000 to 0999 | All weights random | The text alone shows a lost or repeated token. The prompt's token count checks the history |

## What failed

The measurement first waited for a node's exit with `os.pidfd_open`. conda-forge's Python lacks it, which ended three runs
before their rolling restart. It now polls `/proc`.
