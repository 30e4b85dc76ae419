"""A cluster from `penstock local start`, and faults on its processes and disks."""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from history import CLUSTER_STREAM, get_time
from recording.context import Context

# Action and target.
FAULTS = [
    *itertools.product(["kill", "pause", "empty"], ["data", "data", "leader"]),
    *itertools.product(["restore"], ["data", "leader"]),
    *itertools.product(["kill", "pause"], ["zone", "control majority"]),
    ("terminate", "data"),
    ("kill", "all"),
]
# The start of a run, in which P9 is measured.
FAULT_FREE_SECONDS = 40
SIGNALS = {"pause": signal.SIGSTOP, "terminate": signal.SIGTERM}


class LocalCluster:
    def __init__(self, penstock: Path, directory: Path) -> None:
        self._penstock = penstock
        self._directory = directory
        self.cluster_file = directory / "cluster.json"

    @contextlib.contextmanager
    def run_servers(self, data_server_count: int) -> Iterator[None]:
        """Starts the servers. Afterwards, stops them and deletes their data, but not their logs."""
        try:
            self._run_command("start", "--servers", str(data_server_count))
            yield
        finally:
            self._run_command("stop")
            shutil.rmtree(self._directory / "data")

    def inject_faults(self, context: Context) -> None:
        """Injects one fault at a time, each after all servers have been up for some seconds."""
        context.stopped.wait(FAULT_FREE_SECONDS)
        for action, target in itertools.cycle(random.sample(FAULTS, len(FAULTS))):
            earliest_time, gap_seconds = get_time(), random.choice([3, 3, 3, 15])
            while get_time() < max(earliest_time, context.monitor.last_fault_time) + gap_seconds:
                if context.stopped.wait(0.1):
                    return
            names, start = _choose_servers(context, target), get_time()
            print(f"{time.strftime('%T')} {action} {' '.join(names)}", flush=True)
            self._send_signal(names, SIGNALS.get(action, signal.SIGKILL))
            time.sleep(random.uniform(1, 6))
            if action == "pause":
                self._send_signal(names, signal.SIGCONT)
            else:
                for name in names:
                    _alter_disk(action, Path(context.api.servers[name]["dataDirectory"]))
                    self._run_command("restart", name)
            context.history.write_event(CLUSTER_STREAM, "fault", start=start, servers=names, action=action)

    def _send_signal(self, names: list[str], signal_number: int) -> None:
        for server in json.loads(self.cluster_file.read_text())["servers"]:
            if server["name"] in names:
                os.kill(server["pid"], signal_number)

    def _run_command(self, command: str, *arguments: str) -> None:
        command_line = [str(self._penstock), "local", command, "--dir", str(self._directory), *arguments]
        subprocess.run(command_line, check=True, stdout=subprocess.DEVNULL)


def _choose_servers(context: Context, target: str) -> list[str]:
    servers = context.api.servers
    data_server = random.choice([name for name, server in servers.items() if "data" in server["roles"]])
    return {
        "data": [data_server],
        "leader": [context.api.get_document("/v1/cluster")["leader"]],
        "zone": [name for name, server in servers.items() if server["zone"] == servers[data_server]["zone"]],
        "control majority": random.sample(
            [name for name, server in servers.items() if "control" in server["roles"]], 2
        ),
        "all": list(servers),
    }[target]


def _alter_disk(action: str, data_directory: Path) -> None:
    """A SIGKILL leaves a backup, which a later "restore" brings back. Without one, the disk stays as it is."""
    backup_directory = data_directory.with_suffix(".backup")
    if action == "restore" and backup_directory.exists():
        shutil.rmtree(data_directory)
        backup_directory.rename(data_directory)
    elif action != "terminate" and not backup_directory.exists():
        shutil.copytree(data_directory, backup_directory)
    if action == "empty":
        shutil.rmtree(data_directory)
