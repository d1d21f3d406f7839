# Task ids in paths

## Problem

An id was any text. Behind nginx, `DELETE /v1/tasks/x%2F..%2Fvictim` cancelled `victim`, and no URL library that removes dot
segments can address `.` or `..`. The node cannot detect this, since it receives an ordinary request for the other task.

## What a proxy changes

Ids with each of the 128 ASCII characters in the middle, and 14 other ids, went percent-encoded through nginx 1.22.1 to a
server that printed the request line. Three common configurations:

| Id | `proxy_pass http://node/;` | `rewrite ^/api/(.*)$ /$1 break;` | `location ~ ^/api/(.*)$`, `proxy_pass http://node/$1$is_args$args;` |
|---|---|---|---|
| With `/`; `.`; `..` | Another path | Another path | Another path |
| With NUL | 400 | 400 | 400 |
| `victim` and a line feed | Intact | `victim` | `victim` |
| With `?` or `#` | Intact | Intact | Cut at that character |
| `%76ictim` | Intact | Intact | `victim` |
| `victim` and a space | Intact | Intact | `victim`, since the space joins the separator |
| With another space or a control character | Intact | Intact | Raw in the request line |
| With `\`, `;`, `+`, or not ASCII; `...`; `50%` | Intact | Intact | Passed on unencoded |

The first guess was that nginx decodes a percent sign twice. It does so only in the third form, which forwards the decoded capture.

## Options

| Option | Result |
|---|---|
| Allow only `[A-Za-z0-9._~-]` | Safe, but rejects `gate 7`, `cam:1` and every non-Latin name, none of which can address another task. |
| Reject only `/`, dot segments and controls | Enough for the first two forms. In the third, `victim?x` still cancels `victim`. |
| **Reject what can address another task in any of the three** | Chosen. The backslash is added untested, since WHATWG URL parsers treat it as a slash. An inner space or a lone `%` stays valid: the third form makes such a request malformed, which changes nothing. |

## Stored ids

They are addressed as `/v1/task?id=`. A placeholder such as `/v1/tasks/-?id=` would have needed no new route, but `-` is a valid
id, and a proxy that drops the query would address that task. Without its query, the separate route gets 400.

The rule is therefore not in `TaskSubmission`, which old run records and retries must still parse. The routes and the scenario
reader apply it. A submission with an idempotency key goes to the leader with its rejection attached, since a 400 for the retry of an
accepted submission would claim that nothing had changed.

Checked once on real processes: 0.1.0 stored five such ids, the nodes were upgraded, and through nginx each retry got its original
answer and each cancel stopped its own task.
