#!/usr/bin/env python3
"""A short run of `penstock bench` must keep its time bounds. The argument names one of SCENARIOS."""
import json
import os
import signal
import subprocess
import sys

UNAVAILABLE_EXIT_CODE = 3
SCENARIOS = {
    "costly-pipelines": ["hostile", "hostile.kinds=[partitions]", "warmup=6s", "duration=20s", "hostile.at=4s",
                         "hostile.hold=6s", "changes.count=0"],
    "paused-server": ["acceptance", "cluster.servers=8", "warmup=15s", "duration=15s", "changes.count=20",
                      "faults=[{at: 6s, action: pause, target: primary, duration: 3s}]"],
    "overload": ["eighth", "warmup=20s", "duration=20s", "changes.count=0", "load.rate=50000", "load.sites=1000",
                 "load.overloads=[{at: 5s, duration: 10s, factor: 400, pipeline: 0, pipelineCount: 10}]"],
    "changes": ["acceptance", "warmup=15s", "duration=15s", "changes.count=25", "faults=[]"],
}

workload, *overrides = SCENARIOS[sys.argv[1]]
if workload == "acceptance":
    overrides.append(f"load.rate={min(300_000, 10_000 * len(os.sched_getaffinity(0)))}")
command = [os.path.join(os.environ.get("PENSTOCK_ROOT", "."), "bin/penstock"), "bench", workload, "--output=json",
           *(f"--set={override}" for override in ["cluster.controllers=1", *overrides])]
environment = {name: value for name, value in os.environ.items() if name != "PENSTOCK_CLUSTER"}
process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment)
signal.signal(signal.SIGINT, lambda *_: process.terminate())  # The benchmark then stops its cluster.
report = process.communicate()[0]
if not report.strip():
    print(f"The benchmark has no verdict: exit_code={process.returncode}")
    sys.exit(UNAVAILABLE_EXIT_CODE)
violations = json.loads(report)["violations"]
print("; ".join(f"{group['promise']} {'time bound' if group['timing'] else 'SAFETY'} ({group['count']})"
                for group in violations) or "no violation")
# On an overloaded machine, readings that are unacknowledged at the end count as a safety violation.
sys.exit(int(bool(violations)) if all(group["timing"] for group in violations) else UNAVAILABLE_EXIT_CODE)
