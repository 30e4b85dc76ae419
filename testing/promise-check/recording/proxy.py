"""A TCP proxy to a local port that can lose what its clients send, such as acknowledgements."""

import contextlib
import select
import socket
import threading

from history import get_time
from recording.context import Network


class Proxy:
    def __init__(self, network: Network, target_port: int) -> None:
        self.port = network.allocate_port()
        self._listener = socket.create_server((network.bind_host, self.port))
        self._target_port = target_port
        self._drop_end_time = 0.0
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def drop_client_traffic(self, seconds: float) -> None:
        """Discards what clients send for that long, and then closes the connections that lost data."""
        self._drop_end_time = get_time() + seconds

    def _accept_connections(self) -> None:
        while True:
            threading.Thread(target=self._forward_traffic, args=(self._listener.accept()[0],), daemon=True).start()

    def _forward_traffic(self, client: socket.socket) -> None:
        has_lost_data = False
        with contextlib.suppress(OSError), client, socket.create_connection(("127.0.0.1", self._target_port)) as target:
            poller = select.poll()
            for connection in (client, target):
                poller.register(connection, select.POLLIN)
            while not has_lost_data or get_time() < self._drop_end_time:
                for descriptor, _ in poller.poll(100):
                    sender, receiver = (client, target) if descriptor == client.fileno() else (target, client)
                    if not (data := sender.recv(65536)):
                        return
                    if sender is client and (has_lost_data or get_time() < self._drop_end_time):
                        has_lost_data = True
                    else:
                        receiver.sendall(data)
