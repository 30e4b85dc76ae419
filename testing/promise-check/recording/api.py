"""A client of the HTTP API that reports every attempt."""

import http.client
import json
import random
import ssl
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

from history import NO_RESPONSE, RETRYABLE_STATUSES, Json, get_time


class Api:
    """Thread-safe. Each thread keeps one connection per server."""

    def __init__(self, cluster_file: Path) -> None:
        cluster = json.loads(cluster_file.read_text())
        self.servers: dict[str, Json] = {server["name"]: server for server in cluster["servers"]}
        self.unreachable_servers: set[str] = set()
        self.retry_deadline = float("inf")
        self._headers = {"Authorization": f"Bearer {cluster['token']}", "Content-Type": "application/json"}
        self._tls_context = ssl.create_default_context(cadata=cluster.get("caCertificate"))
        self._connections = threading.local()

    def call_once(
        self,
        method: str,
        path: str,
        body: Json | bytes | None = None,
        headers: dict[str, str] | None = None,
        timeout: float = 3.0,
        server: str | None = None,
    ) -> Json:
        """Returns an attempt: server, start, end, status and body."""
        server = server or self._choose_server()
        connection = self._get_connection(server, timeout)
        payload = json.dumps(body).encode() if isinstance(body, dict) else body
        start = get_time()
        try:
            connection.request(method, path, payload, self._headers | (headers or {}))
            response = connection.getresponse()
            status, content = response.status, response.read()
            document = json.loads(content) if content.startswith(b"{") else {}
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            status, document = NO_RESPONSE, {"detail": repr(error)}
        return {"server": server, "start": start, "end": get_time(), "status": status, "body": document}

    def call_with_retries(
        self,
        method: str,
        path: str,
        body: Json | bytes | None = None,
        headers: dict[str, str] | None = None,
        timeout: float = 3.0,
    ) -> list[Json]:
        """Returns all attempts, up to a final status or retry_deadline. Each has a longer timeout and another zone."""
        attempts: list[Json] = []
        while True:
            server = self._choose_server(self.servers[attempts[-1]["server"]].get("zone") if attempts else None)
            attempts.append(self.call_once(method, path, body, headers, timeout + min(len(attempts) / 4, 12), server))
            if attempts[-1]["status"] not in RETRYABLE_STATUSES or get_time() > self.retry_deadline:
                return attempts
            time.sleep(min(0.02 * len(attempts), 0.5))

    def get_document(self, path: str) -> Json:
        document: Json = self.call_with_retries("GET", path)[-1]["body"]
        return document

    def _choose_server(self, avoided_zone: str | None = None) -> str:
        names = list(self.servers.keys() - self.unreachable_servers or self.servers)
        return random.choice([name for name in names if self.servers[name].get("zone") != avoided_zone] or names)

    def _get_connection(self, server: str, timeout: float) -> http.client.HTTPConnection:
        connections: dict[str, http.client.HTTPConnection] = vars(self._connections)
        if server not in connections:
            url = urlsplit(self.servers[server]["url"])
            connections[server] = (
                http.client.HTTPSConnection(url.netloc, context=self._tls_context)
                if url.scheme == "https"
                else http.client.HTTPConnection(url.netloc)
            )
        connection = connections[server]
        connection.timeout = timeout
        if connection.sock:
            connection.sock.settimeout(timeout)
        return connection
