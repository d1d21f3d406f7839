# The dashboard and the HTML report

The page must stay responsive while 120 sites make 300 moves a second, cost the sites almost nothing, and share its
charts with a report that is one file. Every figure is from one 32-core host that was also running builds (load average
50 to 270), with headless Chromium and no GPU.

## Structure

These were chosen by argument; the alternatives were not built.

| Choice | Instead of | Why |
|---|---|---|
| One server follows each site's events and polls its totals | Listing tasks, or the browser calling sites | Nothing grows with the number of tasks or pages, and tokens stay in the server |
| The page polls a whole view twice a second | A stream of changes | An update is 96 KB at 120 sites, and there is no state to resynchronize |
| The JDK's HTTP server, on loopback only | The node's server; TLS and a login | No dependency on `node`; an SSH tunnel already authenticates and encrypts |
| Plain ES modules, concatenated for the report | A framework and a bundler | The build needs no Node.js, and the report's policy can allow one script by its hash |
| One HdrHistogram per time bucket | Keeping samples | Memory is independent of the request rate |

## Frame times

The first `stadium` run had 6 long tasks in 10 s and a p99 frame interval of 67 ms. I guessed the canvas. A mock server
with 120 sites and 300 moves a second reproduced it. Each variant is one change, run three times for 10 s beside the
unchanged page (nine runs).

| Variant | Long tasks | p99 frame, ms | Main thread busy |
|---|---|---|---|
| Unchanged | 2 to 12 | 50 to 83 | 26 to 28% |
| No animation at all | 5 to 9 | 50 to 67 | 14 to 15% |
| Half as many animated moves | 8 to 13 | 67 to 83 | 23 to 24% |
| One stroke per trail, not per opacity | 4 to 11 | 50 to 67 | 29 to 30% |
| The map on its own compositor layer | 4 to 13 | 50 to 83 | 27% |
| `content-visibility: auto` on rows | 6 to 19 | 50 to 83 | 32 to 34% |
| Patching nodes instead of replacing them | 7 to 10 | 67 | 27 to 28% |
| The same, and reusing rows by position | 1 to 6 | 50 to 67 | 26 to 28% |
| **Filling only the visible rows** | **0 to 1** | **17 to 33** | **22%** |

The canvas takes half of the time, but in small pieces. The long tasks were the layout and paint of 170 changed rows.
With a mock of 1,200 sites the chosen page still has 3 to 8 long tasks, and a p99 of 67 to 83 ms.

## The server

With default JVM options it occupied 1.1 GiB after reading the events of 150,000 tasks. With C1 only, the serial
collector and a 32 MiB initial heap it occupies 98 MiB. Side by side on one `stadium` run, the two took 16 s and 8 s of
processor time, and 503 and 107 MiB. The three options were not measured separately.

## A search stalled the city

A search by id asked all 120 sites at once. In two runs with 360 processes on the host, nodes stalled right at the first
search; in one it took 6.3 s, and 5,125 tasks stopped for expired leases before they all resumed. On a small city, a
node's first history request costs about 30 ms of processor time. The likely cause is 120 of those, plus the client's
hedged requests, on a host with no spare core. With 8 sites at a time, the first search took 0.7 s and no task stopped
(one run).

## What the screenshots changed

- Viridis drew sites at 85% in green, which reads as healthy. The scale now runs from blue through rose to yellow, still
  with monotonic lightness.
- A full site that had lost a third of its machines showed 67% load while it declined every task. Capacity on
  unavailable machines is now offline, not free.
- Five sites grouped by district huddled in one corner, so up to 12 share one circle.

## Speed of release 0.2.0

Not measured again since the dashboard began to read every event type, where it read three.

Measured during a burst of 3,000 requests in 10 s from `edgebid bench`, with `edgebid dashboard --dir OUTPUT/cluster` and
headless Chromium (1440 by 900, no GPU) on the same shared 32-core host, one run each. Frame intervals come
from `requestAnimationFrame`, and long tasks from `PerformanceObserver`.

| | 120 sites, `match_night` | 10 sites, 150,000 tasks |
|---|---|---|
| Processes | 360 | 30 |
| Time to the first view | 0.7 s | 0.6 s |
| Frame interval, p99; longest | 33 ms; 67 ms | 17 ms; 17 ms |
| Long tasks (over 50 ms) | 0 | 0 |
| Fetching an update, p50 | 14 ms | 11 ms |
| Search by id, first; later | 206 ms; 67 to 122 ms | 50 ms; 6 ms |
| Server just after its start, share of one core | 40% | 11% |
| Server, resident memory | 101 MiB | 89 MiB |

## Moves' phases and service gaps

The list showed a move once, at its decision, and named the origin as the source of a recovery.

| Option | Result |
|---|---|
| Add the last host and the gap to events | Not built: it enlarges each replicated event, and older nodes would lack it |
| Read the gap from `/metrics` | Not built: only the leader has it, and not for each move |
| Subscribe to the new event types by name | Not built: an older node rejects a type that it does not know |
| Derive both from the unfiltered stream | Chosen |

The origin learns of readiness one message later than it happens. In one demo of 8 sites the dashboard's longest gap was 35 ms,
where the run record's was 21 ms.
