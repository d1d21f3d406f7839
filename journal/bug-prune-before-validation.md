# `apply --prune` cancelled tasks for an invalid file

Found by models that tested the clients and the policies from outside.

## Symptom

- With `--site harbor`, an entry with `site: harbour` was skipped, so `--prune` cancelled its running task, with exit code 0.
- A file that renamed three cameras and misspelled a district passed `--dry-run`. `apply --prune` cancelled the three, and each new one got a 400.
- `duration_s: 3.600` became 3.6 s, and `parameters: !Pa55word` became empty.

## Cause

With `--site` or `--url`, no entry's site was checked. `/v1/diff` skipped the checks of `PUT`, and `apply` cancels first.
The check for a point between thousands covered only whole numbers. Jackson drops a YAML scalar's tag and anchor.

## Fix

- A site that `client.json` lacks is checked against the node's directory, by a dry run with that `host`. `client.json` alone does not
  suffice: `--url` has none, and a site's own client may list only that site.
- `/v1/diff` answers 400 if `PUT` would, and `apply` then stops before any site has changed. A status was chosen over a new field
  because it also stops the `apply` of 0.4.0 from pruning at that site.
- A fleet file rejects decimals such as 3.600. Other files do not, since a latitude has that form. Every YAML file rejects a scalar's tag
  (but `!!str`) and anchor. Jackson's `getObjectId` misses that anchor, hence the subclass of its parser.

## Test

`ApplyCommandTest`, `UpdateTest.diffRejectsWhatPutRejects` and `FleetFileTest`.

## Cost

A fleet file must write 1.125 as 1.1250. A leader of 0.4.0 still accepts every diff. One request for each site that `client.json` lacks.
