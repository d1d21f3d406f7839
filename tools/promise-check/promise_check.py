#!/usr/bin/env python3
"""Checks edgebid's promises from outside. The exit code is 1 after a violation."""

import argparse
import pathlib
import signal
import sys

from bench_checks import BenchRecord
from damage import check_damages
from failover_cases import FAILOVER_CASES, FailoverChecker
from faults import PROFILES
from gateway_cases import GATEWAY_CASES, GatewayChecker
from interface_checks import check_interface
from large_table_cases import LargeTableChecker
from operator_checks import check_operations
from records import Findings
from session import run_session
from session_checks import SessionRecord
from stateful_cases import REPAIR_CASES, ROLLOUT_CASES, RepairChecker, RolloutChecker
from status_cases import CASES, LARGE_TABLE_CASES, CaseChecker, check_cases
from takeover_cases import TakeoverChatChecker, TakeoverToolChecker
from workloads import WORKLOADS

CLASSES_BY_CASE = {name: checker_class for names, checker_class in (
    (CASES, CaseChecker), (REPAIR_CASES, RepairChecker), (ROLLOUT_CASES, RolloutChecker), (GATEWAY_CASES, GatewayChecker),
    (FAILOVER_CASES, FailoverChecker), (LARGE_TABLE_CASES, LargeTableChecker),
    (("lost_origin",), TakeoverToolChecker), (("takeover_chats",), TakeoverChatChecker)) for name in names}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    for name, description in (("live", "run a cluster under load and faults in a new directory, then check it"),
                              ("record", "check the record of a bench run or of a live session"),
                              ("damage", "damage a record in memory, and require that each damage is detected"),
                              ("interface", "try routes, exit codes and bad input in a new directory"),
                              ("statuses", "try one fault at a time, and compare answers and statuses with what happened"),
                              ("operations", "try restarts, damaged logs and forced recovery in a new directory")):
        command = commands.add_parser(name, help=description, description=description)
        command.add_argument("directory", type=lambda text: pathlib.Path(text).resolve())
        command.add_argument("--examples", type=int, default=3, help="examples printed per rule")
        if name in ("live", "statuses"):
            command.add_argument("--faults", choices=PROFILES, default="all")
            command.add_argument("--seed", type=int, default=1, help="default: %(default)s")
            command.add_argument("--jvm-option", action="append", default=[], help="passed to every node; may be repeated")
        if name in ("record", "damage"):
            command.add_argument("--scenario", type=pathlib.Path, help="the scenario of a bench run")
    commands.choices["statuses"].add_argument("--case", choices=CLASSES_BY_CASE, action="append", help="default: all")
    live = commands.choices["live"]
    live.add_argument("--workload", choices=WORKLOADS, default="requests")
    live.add_argument("--executor", choices=("simulated", "process", "server"), default="simulated")
    live.add_argument("--upgrade-from", type=lambda text: pathlib.Path(text).resolve(), metavar="DIRECTORY",
                      help="start the city with DIRECTORY/bin/edgebid, and replace one node at a time with this build")
    live.add_argument("--stop-timeout-ms", type=int, help="of task processes; default: the node's")
    live.add_argument("--weights-mib", type=int, default=0, help="of each model server; default: %(default)s")
    live.add_argument("--sync-ms", type=float, help="the median time of a sync on every disk; default: the host's")
    for name, default in (("sites", 7), ("processes-per-site", 3), ("duration-s", 45), ("rate", 100),
                          ("concurrent-faults", 3)):
        live.add_argument(f"--{name}", type=int, default=default, help="default: %(default)s")
    options = parser.parse_args()
    if options.command == "live" and options.workload == "flood" and options.executor != "simulated":
        parser.error("--workload flood needs --executor simulated: it would start thousands of processes")
    if options.command == "live" and options.workload == "failing" and options.executor != "process":
        parser.error("--workload failing needs --executor process")
    if options.command == "live" and options.weights_mib and options.executor != "server":
        parser.error("--weights-mib needs --executor server")
    return options


def main():
    options = parse_options()
    # SystemExit unwinds the stack, which stops the cluster.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    findings = Findings()
    if options.command == "interface":
        check_interface(findings, options.directory)
    elif options.command == "operations":
        check_operations(findings, options.directory)
    elif options.command == "statuses":
        check_cases(findings, options, {name: CLASSES_BY_CASE[name] for name in options.case or CLASSES_BY_CASE})
    elif options.command == "live":
        run_session(options)
        SessionRecord(options.directory).run_checks(findings)
    else:
        record = BenchRecord(options.directory, options.scenario) if options.scenario else SessionRecord(options.directory)
        if options.command == "damage":
            check_damages(findings, record)
        else:
            record.run_checks(findings)
    findings.print_report(options.examples)
    return 1 if findings.violations else 0


if __name__ == "__main__":
    sys.exit(main())
