# A removed token's event stream stayed open

Found by a model that tested the clients from outside.

## Symptom

An HTTP/2 connection that had later carried another token kept streaming events after the first token was removed.

## Cause

The node remembered only the last token of each connection.

## Fix

It remembers every valid one, and closes the connection if any is removed.

## Test

`ApiAccessTest.closesAConnectionThatCarriedTheRemovedTokenBeforeAnother`.

## Cost

A pooled connection closes once at the end of a token rotation.
