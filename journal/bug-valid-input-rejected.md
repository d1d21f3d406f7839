# Two checks rejected input that 0.4.0 had accepted

Found by a model that tested the fixes for [altered ids](bug-altered-task-ids.md) and [misread fleet files](bug-prune-before-validation.md) from outside.

## Symptom

`edgebid cancel` exited with 2 for an id with a valid U+FFFD, such as those that the earlier bug had stored. A fleet file with `duration_s: 12.345` was rejected, although programs write such numbers.

## Cause

The JVM hides whether it has replaced a byte, so every U+FFFD counted as one. Every number with three decimals counted as one with a point between thousands.

## Fix

An argument with U+FFFD is compared with the bytes in `/proc/self/cmdline`, and accepted if it encodes to them. Other systems have no such file, and still reject it.
A number is ambiguous only if its three decimals end in 0, as in 3.600 and 86.400: a fraction needs no such digit.

## Tests

`ArgumentEncodingTest` and `FleetFileTest.readsThreeDecimalsWithoutAFinalZeroAsAFraction`.

## Cost

A duration of 12,345 s that is typed as `12.345` is read as a fraction, as in 0.4.0.
