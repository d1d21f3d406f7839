# Images, artifacts and models through the API

A new model changed files on 2,880 machines, and a site without its weights won bids and then failed. Only the chosen options below were built.

## Running an image

| Option | Result |
|---|---|
| `runc` inside the watchdog's namespace | A second way to gate, signal and reap a process, with the command as pid 1. Every fencing test would need a twin |
| **The existing sandbox, with an overlay of the unpacked image as its root** | Chosen. Lease, stop, cgroup and control socket are the same code |

The sandbox holds a command back with the host's `sh` until it has its cgroup, and an image may have no shell. So the host's `sh` and `env` run through the host's dynamic loader, mounted in the container.
The same trick runs an adapter's JVM beside a server in any image.

NVIDIA's device hooks need the host's root and the container's at once. The builder therefore mounts inside a `chroot`, leaves it for the hooks, and pivots last. It mounts `/proc` last, since a link of the image to `/proc/1/root` would leave that `chroot`.

## Fetching

`skopeo`, `umoci` and `curl` have the authentication, redirects and whiteouts. A Java registry client would add a second HTTP stack to every node.
`skopeo --preserve-digests` keeps the manifests' bytes, so a peer's copy verifies against the model's own digest.

No leader assigns the fetch. Each node that needs something asks the others, and the lowest fetches after three rounds in which nobody has it or fetches it. A lost message costs at most a second fetch.
The state store's connection carries only states, so chunks use the site's ordinary connections, with 512 KiB in flight for each of two clients.

A machine bids only for what it has verified. Counting a fetch in a bid would save disk, but a fetch takes minutes and a move has seconds.

## Versions

A version is part of the task's model name, `detector@DIGEST`. Servers, warm capacity, bids and rollouts all compare that name, so none of them changed, and a task cannot change its version by moving.
A version turns current only once the machines have it. Otherwise each `PUT` would have all submissions refused for the length of a fetch.

Each node stores its site's catalog. Without that, a restarted node would report no models, and its leader would send its tasks away.

## Measured

The camera example's image, with a layer of 64 MiB, went to sites of five and three machines on one host. The registry sent that layer twice, and `model apply` took 8.4 s and 6.9 s in two runs.
A tracker's state of 4 MiB kept its checksum through an offload and a return, with 55 and 45 ms between the lines of its stop and its start.
After SIGSTOP to the node that ran it, the kernel killed the tracker's container in 2.3 s, and the task had its next token after 3.8 s. `ModelCommandTest` requires that order.

`tools/measure/time-image` gave an image of 1 GiB to ten nodes on one disk and 8 cores in 64 s, and **the registry sent 1,025 MiB**. A container was then ready on each machine in 0.2 s, and none of 50 other tasks had stopped.
Submissions meanwhile took 25 ms at the median, 447 ms at p99 and at most 793, against 14, 19 and 25 before, probably because ten nodes wrote 20 GiB beside their logs on one disk.
An earlier run took 76 s, with a p99 of 615 ms, and ended before it had counted the registry's bytes.

We then followed the documents on an installed city of two sites: each token role, an image with an artifact, a second version, a wrong digest, device memory and types, logs, and a pipeline on the control socket.
One defect showed. Every machine downloaded an artifact with a wrong digest for itself, and again at each retry: 12 downloads by six machines in the first seconds. A site of 40 would have fetched a mistyped model's weights 40 times every 5 minutes.
The machine that got the wrong content now says so to the others, which fail without a download until it has tried again. Other failures still pass the turn on, since they may be one machine's.

`model delete` deleted a model at each site that had no task of it, and those then declined the other sites' tasks. It now lists all sites first.

Of 65 variants of a model file as people save them, none was misread. Those that changed a variable's value gave another version, and the invalid ones named their line.

The tests of containers pass as root and in a user namespace, on a kernel newer than Debian 12's.

## Open

- A file of weights in a layer is stored twice, packed and unpacked. An artifact is stored once.
- Every machine that trusts a source fetches every model from it. A selector by device type would save disk.
- An image's layers cannot be zstd, which Debian 12's `umoci` lacks.
