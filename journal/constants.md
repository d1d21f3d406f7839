# Numeric constants

## Problem

Each class of `core` declared its own timeouts and bounds, so a reader could not tell which equal values must stay equal. The goal was
at most 130 constants, each with its unit and reason. **It was missed: the count fell from 307 to 275.**

The rule counts every constant field of a numeric primitive type, derived ones included. Release 0.1.0 has 199 (196 without its three `float`s),
0.2.0 has 236, and 0.3.0 has 268.

## Result

| Change | Count |
|---|---|
| Replaced by a shared constant, or by the quantity that it follows from | -70 |
| New shared constants, in `Timing`, `WorkLimits`, `Formats` and `Site` | +20 |
| Computed from others: the largest sample of a timer's lateness | -1 |
| Moved to `node` with its only user: the least default checkpoint rate | -1 |
| Deleted together with a rule | 0 |
| Literals that had no name, and so were not counted | +20 |

| Package | Before | After | Package | Before | After |
|---|---|---|---|---|---|
| `model` | 53 | 72 | `host` | 7 | 4 |
| `ledger` | 30 | 31 | `origin` | 20 | 15 |
| `leader` | 10 | 7 | `checkpoint` | 6 | 3 |
| `peer` | 48 | 37 | `policy` | 25 | 18 |
| `lease` | 19 | 10 | `controller` | 14 | 9 |
| `cache` | 12 | 11 | `worker` | 10 | 9 |
| `health` | 11 | 10 | `gateway` | 3 | 1 |
| `negotiation` | 39 | 38 | | | |

No effective value changed. `ConstantsTest` rejects a higher count, a constant without Javadoc, and a literal other than 0, 1 and 2 outside
unit conversions and hash codes. It does not check units: most durations show theirs only through `Timing.fromMillis`. Where a reason was missing,
it was inferred from the constant's use, so it says what the constant is for, not that its value is the best.

## What failed

Merging seven values that were only close, such as polls of 20, 25 and 50 ms, and two durations of a burst. With
`simulate --processes-per-site 3` and seeds 1 to 3, the placed shares were the same, and the p99 waits in ms were:

| | `stadium` | `herding` |
|---|---|---|
| Before | 100, 104, 105 | 126, 128, 123 |
| Merged | 105, 100, 112 | 131, 130, 123 |

That may be noise, but four of six were worse, and one drain test failed. The seven were restored.

## Why not 130

Formats, documented limits and safety margins, which must not change, make up most of `model`, `ledger` and `lease`: 113 constants. Reaching 130
would thus take deleting nearly every policy. The selection rules that were [switched off one at a time](selection.md) and kept each had a gain.
No further rule was switched off for this entry. `negotiation`, `peer` and `cache`, with 86, are where to try.
