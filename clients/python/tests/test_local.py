"""The checks that need no cluster."""

import gzip
import unittest
from contextlib import closing
from datetime import datetime
from http.client import HTTPConnection
from unittest import mock

from penstock import Cluster, Producer, Record, RequestRefusedError, SinkServer


class LocalTest(unittest.TestCase):
    def setUp(self) -> None:
        self.received: list[Record] = []
        sink = SinkServer(self.received.extend, token="secret")
        self.addCleanup(sink.close)
        self.sink_address = Cluster([sink.url], "secret")

    def post_body(self, body: bytes, token: str = "secret", encoding: str = "identity") -> int:
        headers = {
            "Authorization": f"Bearer {token}",
            "Content-Type": "application/x-ndjson",
            "Content-Encoding": encoding,
        }
        with closing(self.sink_address.create_connection(0, 60)) as connection:
            connection.request("POST", "/", body, headers)
            return connection.getresponse().status

    def test_sink_decompresses_gzip(self) -> None:
        body = gzip.compress(b'{"_id":"a-1","_revision":2,"kwh":1.5}\n')
        self.assertEqual(self.post_body(body, encoding="gzip"), 200)
        self.assertEqual(self.received, [Record("a-1", 2, {"kwh": 1.5})])

    def test_sink_refuses_a_wrong_token_and_a_malformed_body(self) -> None:
        self.assertEqual(self.post_body(b"", token="other"), 401)
        self.assertEqual(self.post_body(b'{"kwh":1.5}'), 400)
        self.assertEqual(self.received, [])

    def test_producer_refuses_a_datetime_without_a_time_zone(self) -> None:
        with self.assertRaisesRegex(ValueError, "time zone"):
            Producer(self.sink_address, "north.meters").send_records([{"t": datetime(2026, 1, 1)}])

    def test_producer_reads_a_refusal_that_precedes_the_end_of_its_body(self) -> None:
        cluster = Cluster(self.sink_address.urls, "other")
        with Producer(cluster, "north.meters", retry_timeout_seconds=30) as producer:
            self.assertRaises(RequestRefusedError, producer.send_body, bytes(80 << 20), "text/csv")

    def test_producer_restores_its_timeout_after_an_answer(self) -> None:
        timeouts: list[float | None] = []

        def get_response(connection: HTTPConnection) -> mock.Mock:
            timeouts.append(connection.sock.gettimeout())
            if len(timeouts) == 1:
                raise TimeoutError
            original_get_response(connection).read()
            return mock.Mock(status=200, read=lambda: b'{"receipts":[]}')

        original_get_response = HTTPConnection.getresponse
        with (
            Producer(self.sink_address, "north.meters", request_timeout_seconds=60) as producer,
            mock.patch.object(HTTPConnection, "getresponse", get_response),
        ):
            producer.send_body(b"", "application/x-ndjson")
            producer.send_body(b"", "application/x-ndjson")
        self.assertEqual(timeouts, [60, 120, 60])

    def test_producer_requests_nanoseconds_only_for_records(self) -> None:
        response = mock.Mock(status=200, read=lambda: b'{"receipts":[]}')
        header = mock.call("Penstock-Default-Nanoseconds", "true")
        with (
            Producer(self.sink_address, "north.meters") as producer,
            mock.patch.multiple(HTTPConnection, putrequest=mock.Mock(), endheaders=mock.Mock()),
            mock.patch.object(HTTPConnection, "putheader") as put_header,
            mock.patch.object(HTTPConnection, "getresponse", return_value=response),
        ):
            producer.send_body(b'{"time":5}', "application/x-ndjson")
            self.assertNotIn(header, put_header.call_args_list)
            producer.send_records([{"time": 5}])
            self.assertIn(header, put_header.call_args_list)

    def test_sink_accepts_a_large_csv_value(self) -> None:
        headers = {"Authorization": "Bearer secret", "Content-Type": "text/csv"}
        with closing(self.sink_address.create_connection(0, 60)) as connection:
            connection.request("POST", "/", "_id,_revision,text\na-1,2," + "x" * 200_000, headers)
            self.assertEqual(connection.getresponse().status, 200)
        self.assertEqual(self.received, [Record("a-1", 2, {"text": "x" * 200_000})])

    def test_cluster_hides_its_token(self) -> None:
        self.assertNotIn("secret", repr(self.sink_address))
