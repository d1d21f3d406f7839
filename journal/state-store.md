# The state store

## The problem

A large state went whole to every voter of its source, its origin and its winner, through leaders that waited for each copy. A burst of 150 states of 1 MiB stopped tasks for 3 to 8 s,
a byte of state cost 25 to 81 bytes on disk, and a state over 1 MiB could not move. On `metro_small`, those writes kept the voters' disks 82 to 100% busy.

## The design

The ledger protocol is unchanged. A checkpoint has a third form, which names a state and its holders, and which passes through every message as a small state does.
Workers choose the replicas, copy the states and fetch them. [The manual](../docs/checkpoints.md) has the rules.

| Question | Chosen | Instead of |
|---|---|---|
| Who may read and write | Whoever knows the state's random secret, which travels in the checkpoint | A plan from the leader for each sender and receiver. It was built first, and needed messages to four nodes at three sites for each move, and their repair after each failover |
| Which chunks have changed | Each chunk has the sequence number of its last change, so the changes since any ancestor are known without that ancestor | Content hashes. SHA-256 of a state costs more than sending it, and the receiver must first say what it has |
| Files | One file of slots, and one log of manifests. Two syncs a second, whatever the number of tasks | A file for each state, which costs two syncs for each |
| When a ledger may name a state | Once a second machine has it in memory | At once: a crash in the next millisecond would leave a start waiting for a dead node. After a sync: that lies in the gap |
| Replicas | The same few for all tasks of a node. The origin's copy stays where the task came from | By a hash of the task, which needs a TLS handshake with every node of both sites |
| Garbage | A holder asks the origin about an unused copy | A retention time, which loses the state of a task that is pending for longer |
| A backup | The node fetches its site's states, and pins their slots while the command copies the file | A standing copy on each voter, which is the load that the store removes |
| An upgrade | The old route, for as long as a site knows a node of release 0.5.0 | Translating at each border, which keeps most of the old route too, and adds to it |

## Wrong guesses

- **One witness is enough for a final state.** It may be the one that the origin cannot reach, and no later state follows. A final state goes to all of them.
- **A final state can wait for the next sync, a second later.** It can if another machine has it. A node that is cut off and then killed lost it, so its own node syncs within 200 ms.
- **A copy that the checkpoint does not list is garbage.** After a restore it is the only one. It goes only while the task works.

## What is left

- **Delete the blob route** once release 0.5.0 is no longer a peer: `node/blob` but for reading old files, `CheckpointGate`, `BlobReplicator`, `FallbackStates`, `LostBlobs`, `StateFetches`, and the tests marked `@BlobRoute`.
  It is also what a state of up to 1 MiB takes when its own node's store is full or frozen, so that needs another answer first.
- The copies of a task that runs nowhere are not repaired once its last node has restarted.
- A winner at the origin fetches from the source, although its own site has nearly all of the state.
