# A chat message with a camera's id failed that camera

Found by a model that tested the clients from outside.

## Symptom

One `POST` to the chat gateway caused 7 failures of the camera in 33 s, also after the client had gone.

## Cause

The gateway never checked the task's kind, and noticed a disconnection only when it wrote.

## Fix

Both gateways read the status before any event, and refuse a task of another kind. The chat gateway ends a turn when its client disconnects.

## Test

`ExampleStubsTest`.

## Cost

A client that half-closes its connection gets no reply. A task of the right kind whose model speaks another protocol still fails, until the client leaves.
