# Baseline

Later work is measured against **13518b0**, "Announce a dense burst in batches that share their bidders". It is the first
commit on which all three reference bursts ran on 360 real processes with no violation, a placed share of at least 95% and
a p99 wait of at most 1 s.

One otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB; default settings. Every run made on it:

| Scenario | Placed share | Wait p50 / p99 / max, ms | Median beyond two round trips | Interruption p99 | Messages per request | Holds per placement |
|---|---|---|---|---|---|---|
| `stadium` | 99.67% | 102 / 187 / 459 | 19.3 | 45 | 3.98 | 1.09 |
| `planetlab` | 100.00% | 87 / 157 / 214 | 25.5 | 49 | 3.96 | 1.08 |
| `herding` | 100.00% | 614 / 880 / 910 | 542 | 429 | 2.05 | 1.15 |
| `herding` | 99.97% | 603 / 841 / 876 | 531 | 417 | 2.31 | 1.18 |

`small` (42 processes) took 38 s on a busy machine, and placed 240 of 240 with a p99 of 139 ms.

The baseline already has the reserve price, TLS and site leases. The three-trip form was built first, but its one run of
`herding` placed 85% with a p99 of 1,476 ms; [burst-cpu.md](burst-cpu.md) has the path from there.
