# A changed site default restarted unchanged tasks

Found by a model that tested the operator's tools from outside.

## Symptom

After an operator changed a site's `on_origin_unreachable`, `apply` of an unchanged file updated every task that omits the field. The setting is documented for later submissions only.

## Cause

A `PUT` and a diff filled in the site's current default, and compared the result with the stored task.

## Fix

A task's record keeps the default of its submission, and updates use that. Keeping the task's current value was simpler, but removing the field from a file would then change nothing.

A model that tested the fix from outside found that a task from release 0.4.0 still restarted. A leader now records the current default in those tasks, once its ledger has format 5.

## Test

`SiteDefaultTest`, with a task from each format.

## Cost

Three bytes in each task record, from ledger format 5 on. The upgrade rewrites each live task's row once. A task from before it gets the default at that time, since release 0.4.0 did not record whether a value was explicit. To give existing tasks a new value, name it in their file.

## Open: a default that changed before the upgrade

An unchanged `PUT` updates such a task once, as release 0.4.0 does (`SiteDefaultTest.defaultThatChangedBeforeTheUpgradeUpdatesNoTask`, expected to fail).
Its row is the same as that of a task whose file named the old value, and for which a `PUT` without the field is a real change. Recording the task's own value as its default would pass the test,
but acknowledge that change without applying it. The needless update is the smaller error.
