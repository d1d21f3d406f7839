# Empty disks lost placements silently

Found by a model that reproduced the project's known limits on real processes.

## Symptom

Two voters lost their disks beside a third that lagged: 0 of 5 tasks remained, and all nodes were ready. Three empty first voters also started a second history beside stopped nodes that had the data.
A `restored` mark beside no log, as after unpacking into the wrong directory, was deleted, and the site started empty.

## Cause

A recovery counted a node without a log as present, and a first start gave the other nodes 750 ms.

## Fix

A recovery waits for an operator if most voters are empty or copied, unless the newest log is itself a backup. A node without any log founds a group only once every node of the directory has answered.
Waiting for all but one is not enough: the one may be the only voter whose disk survived. A node with the mark and no data refuses to start.

Two stale disks that are no recognized copies still cannot be detected within the site.

## Test

`UntrustedDiskTest` and `DataDirectoryTest.refusesTheMarkOfARestoreWithoutALog`.

## Cost

A new site needs all of its machines for its first start, or `site recover`.
