# A changed site default restarted unchanged tasks

Found by a model that tested the operator's tools from outside.

## Symptom

After an operator changed a site's `on_origin_unreachable`, `apply` of an unchanged file updated every task that omits the field. The setting is documented for later submissions only.

## Cause

A `PUT` and a diff filled in the site's current default, and compared the result with the stored task.

## Fix

A task's record keeps the default of its submission, and updates use that. Keeping the task's current value was simpler, but removing the field from a file would then change nothing.

## Test

`SiteDefaultTest`.

## Cost

Three bytes in each task record, from ledger format 5 on. A task that was submitted before that follows the current default, as in 0.4.0. To give existing tasks a new value, name it in their file.
