"""Checks the admission queue: it refuses only under load, and the least urgent request first."""

import itertools

from event_checks import get_cause, parse_time_us
from records import SECOND_US

# An origin that refuses as overloaded has a full window of at least 10 requests, and more that wait.
MIN_WINDOW_SIZE = 12
# A refusal shortens the wait of others for 1 s, and it takes 1.2 s to notice a standing queue.
OVERLOAD_PERIOD_US = 3 * SECOND_US
# From a request's arrival at any node to the leader's queue, and from a refusal to its event.
QUEUE_DELAY_US = SECOND_US // 5


def check_admission(checker):
    for site in checker.record.city.sites:
        check_overload(checker, site)
        check_priority(checker, site)


def check_overload(checker, site):
    """Requires more recent requests behind each `overloaded` than the narrowest window holds, unless the request was already old."""
    decisions = [decision for decision in itertools.chain(*checker.decisions.values()) if decision["site"] == site]
    for decision in decisions:
        if decision["answer"].get("reason") == "overloaded":
            others = (other for other in decisions if other["sent_us"] <= decision["answered_us"]
                      and decision["sent_us"] - OVERLOAD_PERIOD_US <= other["answered_us"])
            checker.require(len(list(itertools.islice(others, MIN_WINDOW_SIZE + 1))) > MIN_WINDOW_SIZE, "api.reason.overloaded", decision)


def check_priority(checker, site):
    """Requires that no submission arrives and is announced while one of a higher priority waits in vain."""
    events = [event for event in checker.record.get_events(site) if get_cause(event) == "submission"]
    announced = [(get_arrival_us(event), get_arrival_us(event) + event["move"]["offers"][0]["asked_ms"] * 1000, event)
                 for event in events if event["move"].get("offers")]
    for event in events:
        if event.get("reason") == "overloaded" and not event["move"]["round_count"]:
            start_us, end_us = get_arrival_us(event) + QUEUE_DELAY_US, parse_time_us(event) - QUEUE_DELAY_US
            # A failover loses the queue.
            if start_us < end_us and not any(fault["nodes"] or fault["action"] == "reload"
                                             for fault in checker.record.find_faults(start_us, end_us, site)):
                overtaking = [other for arrival_us, asked_us, other in announced if start_us < arrival_us and asked_us < end_us
                              and other["move"]["priority"] < event["move"]["priority"]]
                checker.require(not overtaking, "policy.admission_priority", event, *overtaking[:1])


def get_arrival_us(event):
    return parse_time_us(event) - event["move"]["decision_ms"] * 1000
