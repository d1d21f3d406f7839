# A node that restarted during a change of `peer_port` reached nobody

Found by a model that read [the fix for changed ports](bug-changed-peer-port-stops-checkpoints.md); a test of the transport confirmed it.

With every port changed, a node that had the new files and restarted listened and dialed only on the new ports. The others used only the old ones until they got their files.

The peers' earlier ports were in memory. They are now stored beside their addresses, until each peer has answered on its new port. A connection serves both directions, so the node need not listen on its own old port.

`TransportTest.reachesAPeerOnItsOldPortAfterARestart` shows it. It costs one small write after a first start or a change of the directory's nodes. A node that has not yet run this release has no stored ports.
