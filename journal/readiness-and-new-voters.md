# Readiness does not wait for a new voter's large states (no bug found)

A model that tested the operator's tools read that a restarted node is ready once the site has three other voters, although a promoted standby may not have copied the large states yet. It suspected that a rolling restart could then lose one.

It could not be reproduced. `RollingRestartStateTest` replaces all three voters in turn, follows readiness, and blocks every copy for up to 90 s more. The pending task then continues from its final state.

- A restart keeps the disk, and a former voter deletes a file only once the ledger no longer names it.
- A voter that lacks a file asks every node of its site, and does not give up on one that says that it has it.
- A removal does take a disk away. For that, `city init` needs two other voters, and a node shows as one only once it has every file.

Readiness is unchanged: waiting for those copies would slow each rolling restart, and keep no state that is lost now.
