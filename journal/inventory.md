# Short inventories, and adding a machine without a city-wide copy

## Problem

The inventory of the `stadium` city, 2,892 machines at 120 sites, had a line for each machine. Every machine held the same directory file, and a node refused any
certificate that its file did not list. So one new machine meant 2,893 copies, all before it could start, and `city init` did not say which files had changed.

## The format

| Inventory of that city | Lines | Bytes |
|---|---|---|
| A line per machine, six more per site | 3,615 | 281,509 |
| `machine_types`, `site_defaults`, `count` and a host pattern, with each site on one line | 128 | 16,387 |

Applied to a directory that release 0.3.0 had generated from the long form, the short one changed no machine's files.

Types hold hardware and defaults hold the rest, so no key can come from both and there is no order of precedence to learn. `index` stays explicit: a list of hosts
would renumber the later machines when one is deleted. YAML anchors stay refused, since they do nothing for hosts and indexes, which are most of the file.

## Adding a machine

| Option | Verdict |
|---|---|
| An added machine does not vote until the next city-wide copy | Only voters talk to other sites, so nothing else changes. But a fourth machine is added in order to be a standby |
| Sites exchange signed directory entries | Removes every copy, at the price of a second source of truth, with versions, storage and its own revocation |
| Addresses in envelopes | A protocol change that proved unnecessary, by the next row |
| **Accept a certified node whose index is above the site's list** | The added machine has the newest directory, so of any two nodes the later can dial the earlier, and connections carry both directions |

Revocation by omission then no longer works for a site's last index, so a removed machine stays as `absent`. That key exists in older releases, which reject any new one.
A reused or lower index, a removal and a rotation still change every site's file. `city init` does not enumerate those cases: it keeps the old revision only if
generating it again from the new state gives the same file.

One added machine now changes 18 machines' files in that city, not 2,893. On twelve real processes, two sites of three each gained three machines and then stopped their first three.
One site then had no address of any live node of the other. Offloads in both directions were placed in one round, also 4 s after a leader was killed.

The cost: other sites know an added machine's size only from load reports, and cannot dial it. It reconnects by itself if their site is among its candidates; otherwise they
reach it through a machine that they know, after the usual timeouts.

## Which files changed

A list on standard output is lost when `city init` runs twice before the copy, or when a host is down. So each changed machine gets a file in `pending/`, which the
loop deletes after its copy. `city status` remains the check, since it asks the machines.
