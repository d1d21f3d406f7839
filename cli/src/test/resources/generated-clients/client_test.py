"""Uses the Python client of openapi-generator on the city whose cluster.json is the argument. It breaks site b."""

import json
import os
import pathlib
import signal
import sys
import time
import unittest

from openapi_client import ApiClient, ApiException, Configuration, DefaultApi
from openapi_client.models import PlacementAnswer, Problem, ShedRequest, TaskEvent, TaskStatus, TaskSubmission

MANIFEST = json.loads(pathlib.Path(sys.argv.pop()).read_text(encoding="utf-8"))


def list_nodes(site):
    return [node for node in MANIFEST["nodes"] if node["site"] == site]


def create_api(site="a", token=MANIFEST["token"]):
    return DefaultApi(ApiClient(Configuration(host=list_nodes(site)[0]["api_url"], access_token=token)))


def create_task(task_id, **fields):
    defaults = {"kind": "camera", "model": "m", "accelerator_slots": 1, "memory_mib": 1, "uplink_mbps": 1}
    return TaskSubmission(id=task_id, latency_limit_ms=5000, duration_s=3600, **(defaults | fields))


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the condition did not hold within 60 s")
        time.sleep(0.1)


class ApiTestCase(unittest.TestCase):
    def assert_problem(self, expected_status, call):
        with self.assertRaises(ApiException) as raised:
            call()
        problem = raised.exception.data
        self.assertIsInstance(problem, Problem)
        self.assertEqual(problem.status, expected_status)
        return problem


class ClientTest(ApiTestCase):
    api = create_api()

    def test_follows_a_task_from_placement_to_cancellation(self):
        stream = self.api.follow_events_without_preload_content(task="python-1", _request_timeout=60)
        self.addCleanup(stream.close)

        placed = self.api.submit_task(create_task("python-1"), idempotency_key="key-1")
        self.assertEqual((placed.outcome, placed.site), ("placed", "a"))
        self.assertEqual(self.api.submit_task(create_task("python-1"), idempotency_key="key-1").site, "a")
        wait_until(lambda: self.api.get_task("python-1").ready)

        moved = self.api.offload_task("python-1")
        self.assertEqual((moved.outcome, moved.site), ("placed", "b"))
        wait_until(lambda: (status := self.api.get_task("python-1")).site == "b" and status.ready)
        status = self.api.get_task("python-1")
        self.assertEqual((status.state, status.priority), ("running", 5))
        self.assertGreater(status.fencing_token, placed.fencing_token)
        self.assertIn("python-1", [task.id for task in self.api.list_tasks().tasks])
        self.assertIn(self.api.cancel_task("python-1").state, ("cancelling", "cancelled"))

        events = []
        deadline = time.monotonic() + 60
        for line in stream:
            events.append(TaskEvent.from_json(line))
            if events[-1].type == "cancelled" or time.monotonic() > deadline:
                break
        self.assertLessEqual({"started", "ready", "cancelled"}, {event.type for event in events})
        self.assertIn("b", [event.site for event in self.api.get_task_history("python-1").events])

    def test_reads_a_refusal(self):
        task = create_task("python-2", accelerator_slots=64)
        refused = self.api.submit_task(task)

        self.assertEqual((refused.outcome, refused.reason), ("refused", "no_capacity"))
        self.assertIn("a", [candidate.site for candidate in refused.candidates])
        self.assertTrue(self.api.dry_run_task(task).candidates)
        wait_until(lambda: "python-2" in [event.task for event in self.api.list_refusals().refusals])

    def test_reads_errors(self):
        self.assert_problem(404, lambda: self.api.get_task("missing"))
        self.assert_problem(401, create_api(token="wrong").get_site)
        problem = self.assert_problem(400, lambda: self.api.submit_task(create_task("python-3", machine=99)))
        self.assertIn("machine", problem.detail)

    def test_reads_the_site(self):
        self.assertEqual(self.api.get_site().capacity.accelerator_slots, 12)
        self.assertEqual(len(self.api.list_machines().machines), 3)
        self.assertEqual([peer.site for peer in self.api.list_peers().peers], ["b"])
        self.assertIsInstance(self.api.list_holds().holds, list)
        self.assertIsInstance(self.api.shed_tasks(ShedRequest(task_count=1)).results, list)
        self.assertEqual(self.api.get_node().site, "a")
        self.assertTrue(self.api.get_readiness().ready)
        self.assertIn("edgebid_ready", self.api.get_metrics())

    def test_reads_values_and_fields_of_a_later_version(self):
        self.api.submit_task(create_task("python-4"))
        document = json.loads(self.api.get_task_without_preload_content("python-4").read())
        self.api.cancel_task("python-4")

        self.assertEqual(TaskStatus.from_dict(document | {"state": "later", "later_field": 1}).state, "later")
        answer = {"id": "a", "outcome": "refused", "reason": "later", "round_count": 1, "later_field": 1}
        self.assertEqual(PlacementAnswer.from_dict(answer).reason, "later")


class QuorumLossTest(ApiTestCase):
    """Runs last, since unittest orders classes by name."""

    def test_reads_an_unknown_outcome(self):
        for node in list_nodes("b")[1:]:
            os.kill(node["pid"], signal.SIGKILL)

        problem = self.assert_problem(503, lambda: create_api("b").submit_task(create_task("python-5")))
        self.assertEqual(problem.outcome, "unknown")


unittest.main()
