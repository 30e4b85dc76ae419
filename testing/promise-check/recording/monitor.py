"""Records when servers are unreachable or not up, and when this process itself is delayed."""

import threading
import time

from history import CLUSTER_STREAM, HistoryWriter, get_time
from recording.api import Api

PROBE_INTERVAL_SECONDS = 0.25


class Monitor:
    def __init__(self, api: Api, history: HistoryWriter) -> None:
        self._api = api
        self._history = history
        self._fault_started = threading.Condition()
        self.last_fault_time = get_time()
        for server in api.servers:
            threading.Thread(target=self._probe_server, args=(server,), daemon=True).start()
        threading.Thread(target=self._poll_cluster, daemon=True).start()
        threading.Thread(target=self._measure_own_delay, daemon=True).start()

    def wait_for_fault(self, timeout: float) -> None:
        """Returns when a server becomes unreachable, or after timeout seconds."""
        with self._fault_started:
            self._fault_started.wait(timeout)

    def _record_fault(self, start: float, servers: list[str]) -> None:
        self.last_fault_time = get_time()
        self._history.write_event(CLUSTER_STREAM, "fault", start=start, servers=servers)

    def _probe_server(self, server: str) -> None:
        unreachable_servers = self._api.unreachable_servers
        while True:
            attempt = self._api.call_once("GET", "/readyz", timeout=0.5, server=server)
            if attempt["status"] == 200:
                unreachable_servers.discard(server)
            else:
                self._record_fault(attempt["start"], [server])
                if server not in unreachable_servers:
                    unreachable_servers.add(server)
                    with self._fault_started:
                        self._fault_started.notify_all()
            time.sleep(PROBE_INTERVAL_SECONDS)

    def _poll_cluster(self) -> None:
        last_response_time = get_time()
        while True:
            attempt = self._api.call_once("GET", "/v1/cluster", timeout=1)
            if attempt["status"] == 200:
                last_response_time = attempt["end"]
                if servers := [each["name"] for each in attempt["body"]["servers"] if each["state"] != "up"]:
                    self._record_fault(attempt["start"], servers)
            else:  # An election, or a fault whose servers are unknown.
                self._record_fault(last_response_time, [])
            time.sleep(PROBE_INTERVAL_SECONDS)

    def _measure_own_delay(self) -> None:
        while True:
            start = get_time()
            time.sleep(0.01)
            if get_time() - start > 0.06:
                self._history.write_event(CLUSTER_STREAM, "checker_delay", start=start)
