#!/usr/bin/env python3
"""Runs the scripts of index.tsv, each of which shows an open bug, as expected failures.

A script checks the right behavior. It exits with 1 if that check fails, with 0 if it holds, and otherwise if its
set-up is broken. Only a broken set-up fails the run, because a race may pass. Scripts that measure time run
last, one at a time. They are inconclusive if they time out, or exit with 3 because their cluster is unavailable.
"""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from enum import Enum
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
ROOT = DIRECTORY.parent.parent
CORES_PER_SCRIPT = 4
SCRIPT_TIMEOUT_SECONDS = 900
CLEANUP_TIMEOUT_SECONDS = 60
TIMING_BUG_IDS = {"overload-1", "history-10", "history-19", "K14", "K15", "K17"}
TIMING_TIMEOUT_SECONDS = 180
UNAVAILABLE_EXIT_CODE = 3

# An uncaught exception would exit with 1, like a failed check.
LAUNCHER = """
import os, runpy, sys, traceback
del sys.argv[0]
sys.path.insert(0, os.path.dirname(sys.argv[0]))
try:
    runpy.run_path(sys.argv[0], run_name="__main__")
except Exception:
    traceback.print_exc()
    sys.exit(2)
"""


class Outcome(Enum):
    EXPECTED_FAILURE = "expected failure"
    PASSED = "passed"
    INCONCLUSIVE = "inconclusive"
    BROKEN = "BROKEN"


def create_environment() -> dict[str, str]:
    """Returns the variables with which scripts find Penstock and the servers of bin/install-test-servers."""
    prefix = ROOT / ".build/test-servers"
    directories = ["/usr/sbin", *Path("/usr/lib/postgresql").glob("*/bin"), prefix / "bin", prefix / "sbin"]
    search_path = os.pathsep.join([os.environ["PATH"], *map(str, directories)])
    environment = {**os.environ, "PENSTOCK_ROOT": str(ROOT), "PATH": search_path}
    if initdb_path := shutil.which("initdb", path=search_path):
        environment["POSTGRES_BIN"] = str(Path(initdb_path).resolve().parent)
    return environment


def run_script(command: list[str], is_timing: bool = False) -> tuple[Outcome, str]:
    """Returns the outcome and the output of a script's path and arguments."""
    overload_outcome = Outcome.INCONCLUSIVE if is_timing else Outcome.BROKEN
    outcomes_by_exit_code = {0: Outcome.PASSED, 1: Outcome.EXPECTED_FAILURE, UNAVAILABLE_EXIT_CODE: overload_outcome}
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen(
            [sys.executable, "-B", "-c", LAUNCHER, *command],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.STDOUT,
            env=create_environment(),
        )
        try:
            exit_code = process.wait(TIMING_TIMEOUT_SECONDS if is_timing else SCRIPT_TIMEOUT_SECONDS)
            outcome = outcomes_by_exit_code.get(exit_code, Outcome.BROKEN)
        except subprocess.TimeoutExpired:
            outcome = overload_outcome
            process.send_signal(signal.SIGINT)  # The script then stops its cluster.
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(CLEANUP_TIMEOUT_SECONDS)
            process.kill()
        output.seek(0)
        return outcome, output.read()


def report_script(bug_id: str, command_line: str) -> Outcome:
    path, *arguments = command_line.split()
    start_time = time.monotonic()
    outcome, output = run_script([str(DIRECTORY / path), *arguments], bug_id in TIMING_BUG_IDS)
    detail = output if outcome is Outcome.BROKEN else output.strip().rpartition("\n")[2][:140]
    print(f"{outcome.value}: {bug_id} ({time.monotonic() - start_time:.0f} s) {detail}", flush=True)
    return outcome


def main() -> int:
    rows = [line.split("\t") for line in (DIRECTORY / "index.tsv").read_text().splitlines()]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ids", nargs="*", help="bug ids of index.tsv (default: all)")
    selected_ids = set(parser.parse_args().ids)
    if unknown_ids := selected_ids - {bug_id for bug_id, _ in rows}:
        parser.error(f"unknown ids={sorted(unknown_ids)}")
    rows = [row for row in rows if not selected_ids or row[0] in selected_ids]
    timing_rows = [row for row in rows if row[0] in TIMING_BUG_IDS]

    subprocess.run([ROOT / "bin/penstock", "--version"], check=True)  # Builds once, before the scripts start.
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_PER_SCRIPT)) as pool:
        outcomes = list(pool.map(lambda row: report_script(*row), [row for row in rows if row not in timing_rows]))
    outcomes += [report_script(*row) for row in timing_rows]
    print(", ".join(f"{outcome.value}: {outcomes.count(outcome)}" for outcome in Outcome))
    return int(Outcome.BROKEN in outcomes)


if __name__ == "__main__":
    sys.exit(main())
