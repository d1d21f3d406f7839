# Routes ignored a query or body that they do not take

Found by a model that tested the clients from outside.

## Symptom

`POST /v1/tasks?dry_run=true` started the task, and `POST /v1/site/drain` with `{"machine": 2}` drained the whole site.

## Cause

Only a route that parsed a query or a body checked it.

## Fix

A request records what was parsed, and every route that calls the site rejects the rest first. `{}` and `null` count as no body.
The health, metrics and description routes stay lenient, since probes and scrapers add parameters of their own.

## Test

`TaskIdRoutesTest.rejectsAQueryOrBodyThatTheRouteDoesNotTake`.

## Cost

A client that adds a parameter, such as a cache buster, gets a 400.
