"""The client against a local cluster of real processes."""

import http.client
import json
import os
import queue
import signal
import subprocess
import tempfile
import unittest
from datetime import datetime, timezone
from pathlib import Path
from typing import Any, ClassVar

from penstock import (
    Cluster,
    OutcomeUnknownError,
    Producer,
    Record,
    RecordsRejectedError,
    RequestRefusedError,
    SinkServer,
)

PENSTOCK = Path(__file__).resolve().parents[3] / "bin" / "penstock"
TIMEOUT_SECONDS = 60


def run_penstock(*arguments: str | Path) -> None:
    subprocess.run([PENSTOCK, *arguments], check=True, stdout=subprocess.DEVNULL)


class ClusterTest(unittest.TestCase):
    directory: ClassVar[Path]
    cluster: ClassVar[Cluster]

    @classmethod
    def setUpClass(cls) -> None:
        temporary = tempfile.TemporaryDirectory()
        cls.addClassCleanup(temporary.cleanup)
        cls.directory = Path(temporary.name) / "cluster"
        run_penstock("local", "start", "--dir", cls.directory, "--controllers", "1")
        cls.addClassCleanup(run_penstock, "local", "stop", "--dir", cls.directory)
        cls.cluster = Cluster.from_file(cls.directory / "cluster.json")

    def setUp(self) -> None:
        self.pipeline = self.id().rsplit(".", 1)[1]
        self.ingestor_id = f"{self.pipeline}.meters"
        self.received: queue.Queue[Record] = queue.Queue()
        self.failures: list[Exception] = []
        self.sink = SinkServer(self.handle_records)
        self.addCleanup(self.sink.close)

    def handle_records(self, records: list[Record]) -> None:
        if self.failures:
            raise self.failures.pop()
        if any(record.fields["meter"] == "invalid" for record in records):
            raise RecordsRejectedError("unknown meter")
        for record in records:
            self.received.put(record)

    def call_api(self, method: str, path: str, body: object = None) -> Any:
        connection = self.cluster.create_connection(0, TIMEOUT_SECONDS)
        self.addCleanup(connection.close)
        headers = {
            "Authorization": f"Bearer {self.cluster.token}",
            "Content-Type": "application/json",
        }
        connection.request(method, path, json.dumps(body) if body else None, headers)
        response = connection.getresponse()
        document = json.load(response)
        self.assertEqual(response.status, http.client.OK, document)
        return document

    def create_pipeline(self, time_format: str | None = None, **emitter: str) -> None:
        schema = {"meter": "string", "time": "timestamp?", "count": "int?", "raw": "bytes?"}
        sink = {"type": "http", "url": self.sink.url}
        ingestor = {"kind": "ingestor", "key": "meter", "schema": schema, "partitions": 1}
        nodes = {
            "meters": ingestor | ({"options": {"timeFormat": time_format}} if time_format else {}),
            "output": {"kind": "emitter", "inputs": ["meters"], "sink": sink, **emitter},
        }
        operations = [
            {"op": "put", "node": f"{self.pipeline}.{name}", "definition": definition}
            for name, definition in nodes.items()
        ]
        self.call_api("POST", "/v1/changes", {"id": self.pipeline, "operations": operations})

    def open_producer(self, **options: Any) -> Producer:
        options.setdefault("retry_timeout_seconds", TIMEOUT_SECONDS)
        producer = Producer(self.cluster, self.ingestor_id, **options)
        self.addCleanup(producer.close)
        return producer

    def take_record(self) -> Record:
        return self.received.get(timeout=TIMEOUT_SECONDS)

    def test_delivers_exact_values_with_the_receipt(self) -> None:
        self.create_pipeline()
        time = datetime(2026, 3, 2, 17, 30, 0, 123456, timezone.utc)
        [receipt] = self.open_producer().send_records(
            [{"meter": "é\u2028\n", "time": time, "count": 2**63 - 1, "raw": b"\xff"}]
        )
        expected = {
            "meter": "é\u2028\n",
            "time": "2026-03-02T17:30:00.123456Z",
            "count": 2**63 - 1,
            "raw": "/w==",
        }
        self.assertEqual(self.take_record(), Record(receipt.id, receipt.revision, expected))

    def test_sends_a_datetime_for_a_string_field_in_iso_format(self) -> None:
        self.create_pipeline()
        times = [datetime(2026, 3, 2, 17, 30, 0, micros, timezone.utc) for micros in (0, 250_000)]
        self.open_producer().send_records([{"meter": time} for time in times])
        self.assertEqual(
            [self.take_record().fields["meter"] for _ in times],
            ["2026-03-02T17:30:00+00:00", "2026-03-02T17:30:00.250000+00:00"],
        )

    @unittest.expectedFailure  # io9-5
    def test_sends_a_datetime_that_the_time_format_does_not_match(self) -> None:
        self.create_pipeline("yyyy-dd-MM'T'HH:mm:ssXXX")
        time = datetime(2026, 3, 2, 17, 30, tzinfo=timezone.utc)
        self.open_producer().send_records([{"meter": "m", "time": time}])
        self.assertEqual(self.take_record().fields["time"], "2026-03-02T17:30:00Z")

    def test_sends_and_receives_csv(self) -> None:
        self.create_pipeline(format="csv")
        self.open_producer().send_body(
            b"Meter;Time\r\n007;02.03.2026 18:30\r\n", "text/csv", {"timeZone": "+01:00"}
        )
        expected = {"meter": "007", "time": "2026-03-02T17:30:00Z", "count": "", "raw": ""}
        self.assertEqual(self.take_record().fields, expected)

    def test_restarted_producer_gets_the_original_receipts(self) -> None:
        self.create_pipeline()
        receipts = self.open_producer(producer_id="site").send_records([{"meter": "a"}])
        restarted = self.open_producer(producer_id="site")
        self.assertEqual(restarted.send_records([{"meter": "a"}]), receipts)
        restarted.send_records([{"meter": "a", "count": 2}])
        self.assertEqual([self.take_record().fields["count"] for _ in range(2)], [None, 2])

    def test_continues_after_a_refusal(self) -> None:
        self.create_pipeline()
        producer = self.open_producer()
        with self.assertRaisesRegex(RequestRefusedError, "400: line 2, field 'count', value 'x'"):
            producer.send_records([{"meter": "a"}, {"meter": "a", "count": "x"}])
        [receipt] = producer.send_records([{"meter": "b"}])
        self.assertEqual(self.take_record().id, receipt.id)

    def test_redelivers_after_a_failure_and_isolates_a_rejection(self) -> None:
        self.create_pipeline(onReject="deadLetter")
        self.failures.append(OSError("disk full"))
        with self.assertLogs("penstock.sink"):
            self.open_producer().send_records([{"meter": "invalid"}, {"meter": "a"}])
            self.assertEqual(self.take_record().fields["meter"], "a")

    def test_resolves_an_unknown_outcome_once_after_a_failover(self) -> None:
        self.create_pipeline()
        primary = self.call_api("GET", f"/v1/nodes/{self.ingestor_id}")["instances"][0]["primary"]
        servers = json.loads((self.directory / "cluster.json").read_text())["servers"]
        [pid] = [server["pid"] for server in servers if server["name"] == primary]
        producer = self.open_producer(request_timeout_seconds=0.2, retry_timeout_seconds=0)
        for server in servers:
            os.kill(server["pid"], signal.SIGSTOP)
        try:
            with self.assertRaises(OutcomeUnknownError):
                producer.send_records([{"meter": "a", "count": 1}])
            with self.assertRaisesRegex(OutcomeUnknownError, "retry_pending"):
                producer.send_records([{"meter": "a", "count": 2}])
        finally:
            for server in servers:
                os.kill(server["pid"], signal.SIGKILL if server["pid"] == pid else signal.SIGCONT)
        self.addCleanup(run_penstock, "local", "restart", "--dir", self.directory, primary)
        restarted = self.open_producer(producer_id=producer.producer_id)
        receipts = restarted.send_records([{"meter": "a", "count": 1}])
        receipts += restarted.send_records([{"meter": "a", "count": 2}])
        ids = {self.take_record().id}
        while receipts[1].id not in ids:
            ids.add(self.take_record().id)
        self.assertEqual(ids, {receipt.id for receipt in receipts})
