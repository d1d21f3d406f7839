# A recovered site with a voter of release 0.4.0 dropped its guests at each failover

Found by a model that read the fixes for restores. The simulator confirmed it.

The record that ends a reconciliation existed only in ledger format 5. With an older format, each new leader after `site recover` or a restore reconciled again:
it dropped the guests, restarted the site's tasks at other sites, and answered 503 for 4 s.

The end is now stored as the revocation of a lease of the site to itself, with the history id as its generation. Every format has that table, and an older leader never reads that row.
A minimum epoch above the history id would have served too, but a wall clock that went back would then have skipped the reconciliation.

`ReconciliationTest.siteWithAnOlderLedgerFormatKeepsItsGuestsAtFailoversAfterARestore` shows it. It costs nothing.
