# `last_failure` returned escaped parameters

Found by a model that tested the executors from outside.

## Symptom

A process printed its input line as it failed. Its `parameters` were JSON with a password, which a read-only token then read.

## Cause

Only the raw text was replaced, and the input line has it with escaped quotes.

## Fix

`Redaction` also searches the line with its backslash escapes decoded, which covers JSON, JSON within JSON, and `\u` escapes. It finds each line of the parameters, and a copy whose end was cut off.
Secrets and parameters are matched in one pass, since replacing one first could break the match of the other.

## Test

`SecretReferencesTest.redactsParametersInEachEscapedForm`.

## Cost

None. A process that prints a short part of its parameters, or another encoding, still discloses it.

A model that tested the fix still read a secret from the `\xNN` escapes of its bytes. Such escapes can be of any encoding, so each run of characters beyond ASCII now matches any other (`redactsASecretWhoseBytesAreEscaped`).
