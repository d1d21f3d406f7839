# A new site does not start while one standby is missing

Found by a model that attacked [the fix for empty disks](bug-empty-disks.md), whose cost this is. It stays open.

## Why no fix is safe

The machines that are present have empty disks and the same files in two cases: the site is new, or the missing machine is the only one whose disk has survived.
A group that they found in the second case silently replaces acknowledged placements. So they need a fact from outside.

- Other sites can [report an earlier start](bug-unmarked-rollback.md), but their silence proves nothing, and a city may have no other site.
- A flag in the generated files would still be there when the disks are lost.
- The operator can state it, which `site recover` is. It must begin a history, or the missing machine's log would win on its return. Skipping its wait for other sites would end no forgotten lease.

## Test

`UntrustedDiskTest.newSiteStartsWithoutOneStandby` is expected to fail, and `emptyFirstVotersWaitForTheNodesThatMayHaveTheLog` is the other case.
A new site can also start without that machine in its inventory, and have it added later.
