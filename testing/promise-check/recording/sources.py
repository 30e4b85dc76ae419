"""Open-loop sources. A key belongs to one source, and the field n numbers all records in send order."""

import itertools
import json
import random
from collections.abc import Callable, Iterator

from history import RETRYABLE_STATUSES, Json, get_time
from recording.context import Context

SEND_INTERVAL_SECONDS = 0.2
RECORDS_PER_INTERVAL = 4
MAX_REQUEST_RECORDS = 200
KEY_WEIGHTS = [1 / rank for rank in range(1, 9)]

_record_numbers = itertools.count()
_producer_numbers = itertools.count()


class Source:
    def __init__(self, context: Context, pipeline: str, ingestor: str, generate_fields: Callable[[], Json]) -> None:
        self._context = context
        self._pipeline = pipeline
        self._ingestor = ingestor
        self._generate_fields = generate_fields
        self._producer_number = next(_producer_numbers)

    def publish_messages(self, publish: Callable[[bytes], None], repeat_probability: float) -> None:
        """Sends to a broker. publish returns once the broker has acknowledged."""
        for records, scheduled_times in self._generate_batches():
            start = get_time()
            for _ in range(2 if random.random() < repeat_probability else 1):
                publish(_encode_records(records))
            self._record_request("broker", start, records, scheduled_times, [])

    def send_requests(self) -> None:
        """Retries at once. Also repeats acknowledged requests, and sends some that must be refused."""
        for sequence, (records, scheduled_times) in enumerate(self._generate_batches()):
            attempts = self._post_records(2 * sequence, records)
            if random.random() < 0.03:
                attempts += self._post_records(2 * sequence, records)
            self._record_request("valid", attempts[0]["start"], records, scheduled_times, attempts)
            if random.random() < 0.02:
                records = [self._generate_record() for _ in records]
                intent = random.choice(["conflicting", "invalid"])
                if intent == "invalid":
                    records[-1]["v"] = "text"
                attempts = self._post_records(2 * sequence + (intent == "invalid"), records)
                self._record_request(intent, attempts[0]["start"], records, scheduled_times, attempts)

    def send_requests_with_late_retries(self) -> None:
        """Uses short timeouts, and retries seconds later or never, so that changes fall between attempts."""
        for sequence, (records, scheduled_times) in enumerate(self._generate_batches()):
            timeout = random.uniform(0.001, 0.01) if random.random() < 0.01 else 0.4
            attempts = [self._context.api.call_once(*self._build_call(sequence, records), timeout=timeout)]
            if random.random() < (0.8 if attempts[0]["status"] in RETRYABLE_STATUSES else 0.01):
                self._context.stopped.wait(random.uniform(0, 4))
                attempts += self._post_records(sequence, records)
            self._record_request("valid", attempts[0]["start"], records, scheduled_times, attempts)
            if attempts[-1]["status"] != 200 and any(each["status"] in RETRYABLE_STATUSES for each in attempts):
                # An attempt may still be in flight, so later records need another producer id and other keys.
                self._producer_number = next(_producer_numbers)

    def _generate_batches(self) -> Iterator[tuple[list[Json], list[float]]]:
        next_time = get_time() + random.uniform(0, SEND_INTERVAL_SECONDS)
        while not self._context.stopped.wait(max(0, next_time - get_time())):
            scheduled_times: list[float] = []
            while next_time <= get_time() and len(scheduled_times) < MAX_REQUEST_RECORDS:
                scheduled_times += [round(next_time, 4)] * RECORDS_PER_INTERVAL
                next_time += SEND_INTERVAL_SECONDS
            if scheduled_times:
                yield [self._generate_record() for _ in scheduled_times], scheduled_times

    def _generate_record(self) -> Json:
        key = f"p{self._producer_number}k{random.choices(range(len(KEY_WEIGHTS)), KEY_WEIGHTS)[0]}"
        return {"k": key, "n": next(_record_numbers), "v": random.randrange(1000)} | self._generate_fields()

    def _build_call(self, sequence: int, records: list[Json]) -> tuple[str, str, bytes, dict[str, str]]:
        headers = {
            "Content-Type": "application/x-ndjson",
            "Penstock-Producer-Id": f"producer-{self._producer_number}",
            "Penstock-Sequence": str(sequence),
        }
        path = f"/v1/ingestors/{self._pipeline}.{self._ingestor}/records?receipts=true"
        return "POST", path, _encode_records(records), headers

    def _post_records(self, sequence: int, records: list[Json]) -> list[Json]:
        return self._context.api.call_with_retries(*self._build_call(sequence, records), timeout=0.5)

    def _record_request(
        self, intent: str, start: float, records: list[Json], scheduled_times: list[float], attempts: list[Json]
    ) -> None:
        request = {"intent": intent, "records": records, "scheduled_times": scheduled_times, "attempts": attempts}
        self._context.history.write_event(self._pipeline, "request", ingestor=self._ingestor, start=start, **request)


def _encode_records(records: list[Json]) -> bytes:
    return "\n".join(map(json.dumps, records)).encode()
