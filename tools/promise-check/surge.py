"""A workload of short peaks, with a fault at each, from clients that conflict, disconnect and misuse the API."""

import collections
import itertools
import random as random_module
import time

from load import LoadDriver

PEAK_PERIOD_S = 4
PEAK_DURATION_S = 0.8
PEAK_RATE_FACTOR = 4
BASE_RATE_FACTOR = 0.25
REQUEST_AGES_MS = (600, 1000, 1150, 1400)


class SurgeDriver(LoadDriver):
    operation_weights = {"submit": 42, "offload": 18, "recall": 10, "shed": 1, "cancel": 6, "get": 15, "site": 3, "holds": 5}
    has_policies = True
    settle_s = 20

    def __init__(self, cluster, random, consumer_port=None):
        super().__init__(cluster, random, consumer_port)
        self.peak_seed = random.random()
        self.counters = collections.defaultdict(itertools.count)
        self.read_only_token = (cluster.directory / "read-only-token").read_text().strip()

    def wait_for_peak(self, stopped, random):
        stopped.wait((random.uniform(0.1, PEAK_DURATION_S) - self._get_elapsed_s()) % PEAK_PERIOD_S)
        return self._get_peak_site()

    def _get_elapsed_s(self):
        return time.monotonic() - self.start_time

    def _get_peak_site(self):
        sites = list(self.cluster.sites)
        random = random_module.Random(self.peak_seed + self._get_elapsed_s() // PEAK_PERIOD_S)
        return random.choices(sites, [1 / rank for rank in range(1, len(sites) + 1)])[0]

    def _get_rate_factor(self):
        return PEAK_RATE_FACTOR if self._get_elapsed_s() % PEAK_PERIOD_S < PEAK_DURATION_S else BASE_RATE_FACTOR

    def _choose_site(self):
        return self._get_peak_site() if self.random.random() < 0.7 else self.random.choice(list(self.cluster.sites))

    def _generate_name(self, prefix, site):
        """Every origin uses the same task ids and idempotency keys."""
        return f"{prefix}-{next(self.counters[prefix, site])}"

    def _generate_task(self, site):
        return super()._generate_task(site) | {"duration_s": self.random.choice((0.05, 0.2, 1, 2, 4, 4, 8, 8, 8, 3600))}

    def _generate_request(self):
        draw = self.random.random() if self.submissions else 1
        if draw < 0.08:
            return self._generate_ineffective_request()
        if draw < 0.16:
            # Another client submits the same id.
            request = self.random.choice(self.submissions[-self.random.choice((1, 5, 50)):])
            request = request | {"key": self._generate_name("key", request["site"])}
            self.keyed_requests.append(request)
        else:
            request = super()._generate_request()
        draw = self.random.random() if "key" in request else 1
        if draw < 0.1:
            return request | {"age_ms": self.random.choice(REQUEST_AGES_MS)}
        return request | {"disconnect_after_s": self.random.uniform(0.002, 0.08)} if draw < 0.2 else request

    def _generate_ineffective_request(self):
        """Returns a request that must change nothing: a dry run, a write with a read-only token, or a reused key."""
        site = self._choose_site()
        variants = [{"op": "dry_run", "path": "/v1/dry-run"},
                    {"op": "forbidden", "headers": {"Authorization": f"Bearer {self.read_only_token}"}}]
        if answered := [call for call in self.calls if "key" in call and call["status"] == 200]:
            original = self.random.choice(answered)
            variants.append({"op": "reused_key", "site": original["site"], "headers": {"Idempotency-Key": original["key"]}})
        request = {"site": site, "phase": "load", "method": "POST", "path": "/v1/tasks"} | self.random.choice(variants)
        task = self._generate_task(request["site"])
        return request | {"task": task["id"], "body": task}
