# An undecodable id addressed another task

Found by a model that tested the clients from outside.

## Symptom

With a `LANG` that the host lacks, as ssh forwards it, `submit câmara-1` stored a corrupt id, and `cancel cámara-1` cancelled it.
`DELETE /v1/tasks/caf%E8` cancelled the task of `PUT /v1/tasks/caf%E9`. `/v1/events?task=praça`, as curl sends it, matched nothing.

## Cause

The launcher tested the locale's name, not whether it is installed. The JVM and Netty both replace undecodable bytes with U+FFFD.
Netty also reads unescaped bytes as Latin-1, ends a query parameter at `;`, and drops everything after `#`.

## Fix

The launcher asks `locale`, whose warning also covers one missing category such as `LC_TIME`: the JVM then falls back to ASCII although `LC_CTYPE` is valid.
An argument with U+FFFD is a usage error. The node splits a target into bytes, decodes them strictly, and rejects `#`.

## Test

`LauncherLocaleTest`, `ClientCommandTest.rejectsInvalidUsageInOneLine` and `TaskIdRoutesTest`.

## Cost

One more process for each command. At first [a valid U+FFFD was rejected too](bug-valid-input-rejected.md).
