"""An HTTP proxy in front of one server of a test cluster, with a cluster file that points to it."""
import http.server
import json
import threading
import time


class HttpProxy:
    """Drops each response whose Penstock-Sequence is `lost_sequence`, and limits responses to `bytes_per_second`."""

    def __init__(self, cluster):
        self.lost_sequence, self.bytes_per_second, self.after_request = None, None, lambda sequence: None
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, text = cluster.send_request(self.command, self.path, body, dict(self.headers))
                sequence = int(self.headers.get("Penstock-Sequence", -1))
                proxy.after_request(sequence)
                if sequence == proxy.lost_sequence or not status:
                    return
                content = text.encode()
                self.send_response(status)
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                for offset in range(0, len(content), 1000):
                    self.wfile.write(content[offset:offset + 1000])
                    if proxy.bytes_per_second:
                        time.sleep(1000 / proxy.bytes_per_second)

            do_GET = do_POST

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            def handle_error(self, *_):
                pass

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with open(cluster.cluster_file) as file:
            document = json.load(file)
        for entry in document["servers"]:
            entry["url"] = f"http://127.0.0.1:{server.server_port}"
        self.cluster_file = cluster.get_path("proxy-cluster.json")
        with open(self.cluster_file, "w") as file:
            json.dump(document, file)
