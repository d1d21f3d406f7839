# An API that generated and older clients can read

## Problem

openapi-generator's Python client raised `ValueError` on every placement answer, and openapi-typescript made `priority`
required. The Java client failed on any enum value that it did not know. On an event stream it then reconnected at the same cursor
for ever, so one new event type stopped it.

## openapi.json

| Was | Is | Cost |
|---|---|---|
| `oneOf` with the required fields of each outcome | One flat object, with the rule in its description | A validator no longer rejects a placement without `site`. Three schemas with a discriminator would keep that, but would change the types of clients that already work. |
| `default: 5` | The default in the description | None |
| `enum` in answers | `x-extensible-enum`, which generators ignore. `outcome` stays closed. | Generated clients get strings instead of constants. |
| A `default` response | `4XX` and `5XX` | None. The Python client parses no error body for `default`. |

## Java client

Unknown values become the enum's `UNRECOGNIZED`, and an unknown `outcome` becomes `UNKNOWN`, which claims nothing. The first
attempt put `@JsonFormat(with = READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE)` on each enum, and failed its test: Jackson
reads that feature from a property, not from the class. It is now set on the tolerant reader, so users' input stays strict.

The other direction matters during an upgrade, when a new command line calls nodes that lack the new counts. They are read as 0.

## A drain's remaining tasks

Programs poll `remaining_task_count` until it is 0. It therefore includes `loading_task_count`. As a separate figure, those programs
would still have switched a machine off before its tasks were ready elsewhere.
