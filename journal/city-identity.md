# Changes that emptied or stopped a site

## Problem

A changed `data_directory` gave a healthy, empty site. A new city ran an old city's data directories. Two removals that were
copied at once cost a quorum. Each ended with exit code 0.

## Where a city's id is

| Option | Verdict |
|---|---|
| A key in `config.json` | Files of release 0.1.0 and hand-written ones lack it, so they would stay unprotected |
| The fingerprints of the trusted authorities | A machine that is down during a whole rotation would take its city for another |
| **The authority's subject, inherited by each successor** | Every configuration has an authority. One without an id is identified by its own name, which its successors inherit. |

A city that was created with an id cannot own a data directory without one, so only older cities adopt those. Two older cities
cannot be told apart at the first start. `cluster up` generated an unrelated authority at every start, and now generates a successor.

## A changed path

An empty directory must remain valid, since a replaced disk rejoins. The evidence is the old directory, so the node needs its path.
A record by the node misses an upgrade that changes the path at once, and a list from `city init` misses an edit by hand, so the node
checks both. The record is in systemd's state directory, because the configuration is read-only there.

## Two removals

A flag in `secrets.json` for an unconfirmed removal would be missing in older files, and `city status` would have to write it. Instead
`city init` asks the machines whenever the site has had any revocation before. A site's first removal still needs no network.

## Expiry

`city rotate` waited for confirmations over TLS, which an expired certificate makes impossible. It now skips exactly those
machines. Readiness fails at the expiry and no earlier: all certificates expire together, so an earlier failure would only move the outage.
