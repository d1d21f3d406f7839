# The upgrade of a witness stops the tasks of an origin that is down

Found by a model that tested the operator's tools from outside.

An origin quotes the nonce 0 for a witness of release 0.4.0. Once upgraded, that witness draws a nonce, and takes the quote for one from before a restart. The lease ends, and the tasks run nowhere until their origin returns. Nothing runs twice.

A fix was built and undone. The origin quoted the old format's number, which the witness accepted unless it knew of a loss. A model that reviewed it suspected a second owner, and the simulator confirmed that: a witness that returned on the new release with empty or rolled-back disks renewed a lease that it had revoked.
`WitnessRepairTest.witnessThatLostItsDisksInAnUpgradeRenewsNoLeaseThatItHadRevoked` fails with that fix, for both kinds of disk.

Accepting 0 in the group whose format rose has the same flaw. A ledger of the old format does not record whether its group ran through the upgrade or started from old disks after it. A safe fix needs that evidence from the voters' processes, and was not built.

`WitnessRepairTest.upgradedWitnessRenewsTheLeaseOfAnOriginThatIsDown` shows the bug, and is expected to fail.

**Since release 0.6.0** that test is no longer marked as expected to fail, and passes.
