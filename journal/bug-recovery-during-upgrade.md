# A forced recovery during an upgrade left the site without a leader

Found by a model that tested the operator's tools from outside.

In a site of five, only the surviving voter had been upgraded. As the new group's only member, it raised the ledger format at once. An old standby was promoted before that had committed, and withdrew, so nothing committed again.

While a group has fewer than three voters, its format now also waits for every other node that the leader has heard. Waiting for the unheard ones too would keep a new site that starts without a machine in the oldest format.

`LaterFormatTest.forcedRecoveryByTheOnlyUpgradedNodeKeepsTheFormatOfTheStandbys` shows it.

The cost: such a group can keep the old format until it has three voters, or its old nodes are upgraded or removed.
