"""Starts Mosquitto, Kafka and PostgreSQL as child processes in a temporary directory."""

import glob
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from recording.context import Network

REPOSITORY = Path(__file__).resolve().parents[3]
START_TIMEOUT_SECONDS = 90


class Brokers:
    """The processes end, and their data is deleted, when exit_stack closes."""

    def __init__(self, exit_stack: ExitStack, network: Network, log_file: Path, kafka_libraries: Path) -> None:
        self._exit_stack = exit_stack
        self._network = network
        self._kafka_libraries = kafka_libraries.resolve()
        self._log = exit_stack.enter_context(log_file.open("w"))
        self._directory = Path(exit_stack.enter_context(tempfile.TemporaryDirectory(prefix="promise-check-")))
        # PostgreSQL refuses to run as root.
        self._postgres_user = "nobody" if os.geteuid() == 0 else None
        if self._postgres_user:
            shutil.chown(self._directory, self._postgres_user)

    def start_mosquitto(self) -> int:
        port = self._network.allocate_port()
        (self._directory / "mosquitto.conf").write_text(
            f"listener {port} {self._network.bind_host}\nallow_anonymous true\nmax_queued_messages 0\n"
            "set_tcp_nodelay true\n"
        )
        self._start_server([_find_program("mosquitto"), "-c", "mosquitto.conf"], port, signal.SIGKILL)
        return port

    def start_kafka(self) -> int:
        if not self._kafka_libraries.exists():
            goal = ["dependency:copy-dependencies", f"-DoutputDirectory={self._kafka_libraries}"]
            self._run_program([f"{REPOSITORY}/bin/maven", "-f", f"{REPOSITORY}/testing/kafka-broker.xml", *goal])
        port, controller_port = self._network.allocate_port(), self._network.allocate_port()
        (self._directory / "kafka.properties").write_text(
            "process.roles=broker,controller\nnode.id=1\nlog.dirs=kafka\ncontroller.listener.names=CONTROLLER\n"
            f"controller.quorum.voters=1@127.0.0.1:{controller_port}\n"
            f"listeners=PLAINTEXT://{self._network.bind_host}:{port},CONTROLLER://127.0.0.1:{controller_port}\n"
            f"advertised.listeners=PLAINTEXT://{self._network.host}:{port}\n"
            "offsets.topic.replication.factor=1\noffsets.topic.num.partitions=1\n"
        )
        java_home = subprocess.check_output([REPOSITORY / "bin/find-jdk"], text=True).strip()
        java = [f"{java_home}/bin/java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", f"{self._kafka_libraries}/*"]
        self._run_program([*java, "kafka.tools.StorageTool", "format", "-t", "promise-check", "-c", "kafka.properties"])
        self._start_server([*java, "kafka.Kafka", "kafka.properties"], port, signal.SIGKILL)
        return port

    def start_postgres(self) -> int:
        port = self._network.allocate_port()
        initdb = [_find_program("initdb"), "--no-sync", "--no-locale", "-E", "UTF8", "-U", "postgres", "postgres"]
        self._run_program(initdb, self._postgres_user)
        (self._directory / "postgres/pg_hba.conf").write_text("local all postgres trust\nhost all writer all trust\n")
        options = ["-D", "postgres", "-h", self._network.bind_host, "-p", str(port), "-k", str(self._directory)]
        self._start_server([_find_program("postgres"), *options], port, signal.SIGQUIT, self._postgres_user)
        self._run_program([_find_program("pg_isready"), "-h", str(self._directory), "-p", str(port)])
        return port

    def run_sql(self, port: int, statement: str) -> str:
        connection = f"host={self._directory} port={port} user=postgres"
        return subprocess.check_output([_find_program("psql"), "-XAt", "-c", statement, connection], text=True)

    def _run_program(self, command: list[str], user: str | None = None) -> None:
        subprocess.run(command, cwd=self._directory, stdout=self._log, stderr=self._log, user=user, check=True)

    def _start_server(self, command: list[str], port: int, stop_signal: int, user: str | None = None) -> None:
        process = subprocess.Popen(command, cwd=self._directory, stdout=self._log, stderr=self._log, user=user)
        self._exit_stack.enter_context(process)
        self._exit_stack.callback(process.send_signal, stop_signal)
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while process.poll() is None and time.monotonic() < deadline:
            time.sleep(1)
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", port)) == 0:
                    return
        raise RuntimeError(f"A server did not start: command={command}, log={self._log.name}")


def _find_program(name: str) -> str:
    """Searches the PATH and the directories that bin/install-test-servers installs into."""
    patterns = ["/usr/sbin", "/usr/lib/postgresql/*/bin", f"{REPOSITORY}/.build/test-servers/*bin"]
    directories = [os.environ["PATH"], *(directory for pattern in patterns for directory in glob.glob(pattern))]
    if program := shutil.which(name, path=os.pathsep.join(directories)):
        return program
    raise FileNotFoundError(f"A program is missing; run bin/install-test-servers: name={name}")
