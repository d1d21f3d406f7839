# Thousands of moves at once from one origin

## Problem

An origin's leader [needed 170 µs for a move](one-limiter.md#one-origin-at-once), where 8,000 moves in 800 ms allow 90. Its profile is flat, except that it applied each record twice: 15% of its event loop.
