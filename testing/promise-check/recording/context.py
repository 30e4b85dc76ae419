"""What all clients of one run share."""

import socket
import threading
from dataclasses import dataclass, field

from history import HistoryWriter
from recording.api import Api
from recording.http_sink import HttpSink
from recording.monitor import Monitor


class Network:
    """The addresses of the sinks and brokers. With first_port 0, the kernel chooses the ports."""

    def __init__(self, host: str, first_port: int) -> None:
        self.host = host
        self.bind_host = "127.0.0.1" if host in ("127.0.0.1", "localhost") else "0.0.0.0"
        self._next_port = first_port

    def allocate_port(self) -> int:
        if self._next_port:
            self._next_port += 1
            return self._next_port - 1
        with socket.create_server((self.bind_host, 0)) as listener:
            return int(listener.getsockname()[1])


@dataclass
class Context:
    api: Api
    history: HistoryWriter
    monitor: Monitor
    network: Network
    sink: HttpSink
    pipeline_prefix: str
    stopped: threading.Event = field(default_factory=threading.Event)
