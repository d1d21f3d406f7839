# The upgrade of a witness stopped the tasks of an origin that was down

Found by a model that tested the operator's tools from outside.

An origin quoted the nonce 0 for a witness of release 0.4.0. Once upgraded, that witness drew a nonce, and took the quote for one from before a restart. The lease ended, and the tasks ran nowhere until their origin returned.

The value 0 also means that the origin has not heard the witness, which must be refused. So the origin now quotes the old format's number, which is no nonce. The witness accepts it unless it knows of a loss, as it did before its upgrade.
Accepting 0 in the group whose format rose was not built: an emptied site looks the same.

`WitnessRepairTest.upgradedWitnessRenewsTheLeaseOfAnOriginThatIsDown` shows it.

The cost: until the origin's next grant, that witness keeps the limit of release 0.4.0, and does not notice an unreported rollback of its own disks.
