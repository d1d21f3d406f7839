# A changed `peer_port` stopped large checkpoints

Found by a model that tested the operator's tools from outside. After `peer_port` was edited and the files were copied, large states were no longer stored.
The required restart then took 150 s, and its tasks started from nothing, with no `checkpoint_error`.

Nodes dialed the directory's new ports at once, but listened there only after a restart. Open connections hid that, except for blobs, whose connection is dialed on demand.

A node now also listens on its new port when it loads the directory, and dials a peer's earlier port until the new one has answered (`PortChanges`). So the files can be
copied in any order. A refusal in `city init` would have left hand-written directories broken, and sending blobs over the main connection would put them in front of Raft's frames.

`TransportTest.listensOnItsNewPortWithoutARestart` and `reachesAPeerThatHasNotYetLoadedItsNewPort` show it. The old port stays open until the restart.
