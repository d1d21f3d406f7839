# Trying it as a new user

## Problem and method

The installation had been tested only on one host, by its authors. This trial used only the docs and the archive, and
read source only after a failure.

Three sites of three machines ran on 2-core virtual machines, about 3 ms apart, with a workstation and a spare. The
machines do not boot with systemd. On two sites, systemd 252 therefore ran the generated unit as process 1 of a container
with only journald and empty targets; the third site ran without it. Start at boot is untested, and so are the guide's
`sudo`, `rsync` and `ssh`: files were copied, given their owner and renamed one by one.

Up to three `counter` tasks posted to the example consumer throughout. One client per site submitted, offloaded and
cancelled in a loop, six requests a second in all, with a new TLS connection each time and the next node after 0.6 s.

## Results

Each step ran once unless stated. All 3,715 requests got a definite answer, the slowest after 1.24 s. No long-running task
was lost, and the consumer never got a result with an outdated token.

| Step | Observation | Longest gap in a task's results |
|---|---|---|
| Install | Nine machines ready 11 s after the copy began | |
| Offload | The event stream gave the new endpoint and token; the count continued | 0.23 s |
| SIGSTOP to the task's node, twice | Process gone after 2.4 s, running elsewhere after 3.5 s. Left stopped, the node was killed and restarted by systemd's watchdog. | 1.27 s |
| Rolling restart of two sites | 4 to 7 s per machine; no answer slower than 0.21 s | 0.28 s |
| Rolling upgrade of three sites | 4 to 8 s per machine; no answer slower than 0.31 s | 0.49 s |
| Rotation of certificates, tokens and the authority | A premature stage was refused, and the old tokens after `finish` | None over 0.6 s |
| Drain and undrain a site | Three tasks moved within 2 s | 0.31 s |
| Two sites' leaders destroyed; one replaced under a new host name, one under the same | Two `task_busy` refusals. Tolerance was 1 again 10 s after the installation began. | 3.75 s |
| Remove a site | 17 offloads refused, see below | None over 0.6 s |
| Dashboard with the read-only tokens | Served its page, the sites and the moves; not opened in a browser | |

## Stumbles

| Stumble | Fix |
|---|---|
| An offloaded process had not returned after two minutes. Its checkpoints restarted the cooldown. | Fixed at the same time in 75e2a8f. After the upgrade it returned in 32 s. |
| `status` showed a drained site as an idle one | The column `DRAINING` |
| Districts `docks` and `Docks` silently became two | An error, in the inventory and in `city.json` |
| An unknown or duplicate site in `city.json` was reported at the last line, and a stray space was invisible | The line of the entry; an unknown id is quoted |
| A key with the wrong owner gave `java.nio.file.AccessDeniedException` | The message names the file and the user |
| `city status` said "no node of the site answered" of one machine | "the node did not answer" |
| Building the archive with the default JDK 17 gave an unknown JVM option | The guide names the JDK, and Maven says that release 25 is unsupported |
| The guide omitted `python3` and the tasks' ports, and its task had no consumer | Step 6 |
| A cancelled task's id "already exists" | The message and the API reference give the 10 minutes |
| Examples used a city that their pages did not start; `events` printed nothing; `tail` ran before the new process had written | Rewritten |
| `history` showed `no_reply` for a healthy site | Documented: it had not replied before the decision |

140 variants of a YAML inventory, a JSON inventory, a city and a workload, as editors and people write them, caused no
crash. Each gave the expected result or an error with its file, cause and, unless the file was empty, line. The exceptions
were two changed site ids, `HARBOR` and `harbor.`, which are valid and taken as written.

## Left as it is

- **An almost empty city refused 301 of about 1,130 offloads** as `no_capacity`. One offload makes a site count as shedding
  for 0.4 s, a shedding site declines running tasks, and the three clients often offloaded together. The rule prevents
  swaps in a burst. Lightly loaded sites were [exempted later](self-management.md#decisions).
- After `site remove`, the removed site stays a candidate until the new files are copied. Offloads that the only other
  site declined were meanwhile refused as `site_unreachable` instead of `no_capacity`.
- With several hosts' directories on one machine and the same ports, `cluster start` takes another host's node for its
  own and reports success, although its nodes could not bind. Fixed later: it now checks the process id.

## Release 0.4.0: saved files, and an upgrade from 0.1.0

We read 218 variants of a fleet file, an inventory, a node's configuration and a directory file, as other editors and people save them, and 30 mistakes of our own.

| Input | Before | Now |
|---|---|---|
| A fleet's id with decomposed accents, or a no-break space at its end | `--prune` cancelled the task and created one that looked the same | An error. Normalizing would miss a task that the API created with that spelling |
| An empty `allowed_districts:`, `duration_s:` or `model:` in a fleet | The running task was changed to the default | An error |
| An empty `served_origins:`, `count:` or `type:` in an inventory | Every origin served; one machine; the site's type | An error. Keys of earlier releases stay lenient, since their files must open |
| An invalid value in a fleet's `defaults` | Reported at the first task's line | At its own |
| A no-break space after `version:` | "must be an object" | Names the space |

An installed city of 0.1.0 (nine nodes, seven process tasks, one hosted elsewhere, one with the id `zone/8`) then went straight to 0.4.0 by the changelog, which
had not said that it can. Tasks, ended tasks, histories, a drain and an idempotency key were kept, and fencing tokens rose. Five of six counters repeated their last
8 or 9 frames (under 1 s): nodes of 0.1.0 that stop together do not store the last checkpoints.

## Release 0.6.0: the README, word for word

A model followed the README and both examples in a fresh clone of 0ec5e61a, on 8 exclusive cores of a busy 32-core host, once each. It used the official OpenAI SDK for Python, a stock `llama-server` and Chromium.

| Step | Result |
|---|---|
| The first build, with Maven's cache filled, on shared cores | 62 s |
| `demo --chat` | Ready after 37 s, of which about 25 are the nodes' warm-up. Its own reply moved twice, with a longest pause of 127 ms |
| The README's Python client | All 120 tokens, in order, while the demo moved its conversation |
| The chat example | 2,000 tokens through a shed, ending in `[DONE]`. `cluster up` took 32 s |
| The camera example | One frame lost in the offload. `vehicle_count` continued |
| `apply` of a version that fails at its start | Exit code 1 after 1.7 s. One of two cameras was updated and reverted, and lost one frame |
| `demo` | 48 of 48 placed, after 53 s |
| The examples of the command line, the API, drains, planning and the counter | As written |

| Stumble | Now |
|---|---|
| `0 of 6 nodes live`, six times, with no reason | The first line says that nodes warm up |
| A second `demo --chat` started its nodes before it tried its port, 8000, which other inference servers use too | It fails at once, and names the option |
| The rollout's cause was `java.io.IOException: HTTP/1.1 header parser received no bytes` | It says that the server sent no response, and points to `edgebid logs`, which had the traceback |
| Nothing showed how to try a failing version | The camera example does |
| The dashboard of `demo` counts 31 refusals where the command prints none | Left. They are attempts of the preload, which then submits those tasks again |

Five earlier faults of the report and the dashboard, in Chromium:

| Case | Seen |
|---|---|
| The report of 120 sites, with 1,169 refusals | A table has each site's refusals and its candidates' reasons. Tab and Enter select a site on the map |
| A camera's host site is killed | **Only half fixed:** a gap of 2.1 s for an outage of about 4. It counted from the `host_unreachable` event, which follows 2 s of silence. It now includes those, so it can be too long by up to the 1 s between two renewals |
| A node is killed and restarted by hand, and then "Kill the leader" is pressed | The leader is killed |
| The dashboard's server is paused under an open dialog | The dialog and the page warn after 4.6 s |
| A site is unreachable; the server does not answer | "Cannot tell: site site-000 does not answer"; advice that fits both `demo` and `dashboard` |

The camera example's image variant was not run.
