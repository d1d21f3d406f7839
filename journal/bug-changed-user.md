# Changing `user` left every node unable to restart

Found by a model that tested the operator's tools from outside.

## Symptom

After the documented copy, a node that crashed exited with "permission denied" until the operator had reached its machine.

## Cause

The copy loop gave the private files to the new user on all machines at once, while the units still named the old one.

## Fix

`city init` refuses another `user` without `--force`, as it does for `data_directory`. The procedure copies each machine while its node is stopped.

## Test

`UserChangeTest`.

## Cost

The change needs `--force`.
