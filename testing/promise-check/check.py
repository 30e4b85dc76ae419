#!/usr/bin/env python3
"""Records what clients of a Penstock cluster send and receive, and checks that against the guarantees."""

import argparse
import sys
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from recording.brokers import REPOSITORY, Brokers
from recording.context import Network
from recording.local_cluster import LocalCluster
from recording.run import SCENARIO_NAMES, create_context, create_scenario, record_history
from verification.report import SAFETY_PROMISES, TIMING_PROMISES
from verification.verify import verify_history


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a local cluster, inject faults, record and verify")
    local.add_argument("--servers", type=int, default=4, help="the number of data servers")
    local.add_argument("--penstock", type=Path, default=REPOSITORY / "bin/penstock", help="the launcher to test")
    local.set_defaults(host="127.0.0.1", first_port=0)
    remote = commands.add_parser("remote", help="record and verify on a running cluster; injects no faults")
    remote.add_argument("--cluster", type=Path, required=True, help="the cluster.json")
    remote.add_argument("--host", required=True, help="the name under which the servers reach this machine")
    remote.add_argument("--first-port", type=int, default=9100, help="the first of 6 ports for sinks and brokers")
    for command in (local, remote):
        command.add_argument("--duration", type=float, default=300, help="the seconds of load")
        command.add_argument("--scenarios", nargs="+", choices=SCENARIO_NAMES, default=SCENARIO_NAMES)
        command.add_argument(
            "--kafka-libraries", type=Path, default=REPOSITORY / ".build/kafka", help="filled by Maven if absent"
        )
    for command in (local, remote, commands.add_parser("verify", help="verify a recorded history again")):
        command.add_argument("--dir", type=Path, required=True, help="the directory of the history and the logs")
        command.add_argument("--enforce-timing", action="store_true", help="also fail on an exceeded time bound")
    return parser.parse_args()


def record_run(arguments: argparse.Namespace) -> None:
    arguments.dir.mkdir(parents=True)
    with ExitStack() as exit_stack:
        cluster = LocalCluster(arguments.penstock, arguments.dir / "cluster") if arguments.command == "local" else None
        if cluster:
            exit_stack.enter_context(cluster.run_servers(arguments.servers))
        network = Network(arguments.host, arguments.first_port)
        brokers = Brokers(exit_stack, network, arguments.dir / "brokers.log", arguments.kafka_libraries)
        cluster_file = cluster.cluster_file if cluster else arguments.cluster
        context = create_context(cluster_file, network, arguments.dir / "history")
        scenarios = [create_scenario(name, context, brokers) for name in arguments.scenarios]
        record_history(
            context, scenarios, arguments.duration, [partial(cluster.inject_faults, context)] if cluster else []
        )


def main() -> int:
    arguments = parse_arguments()
    if arguments.command != "verify":
        record_run(arguments)
    report = verify_history(arguments.dir / "history")
    print(report.format_text())
    enforced_promises = SAFETY_PROMISES + (TIMING_PROMISES if arguments.enforce_timing else ())
    return 1 if report.count_violations(*enforced_promises) else 0


if __name__ == "__main__":
    sys.exit(main())
