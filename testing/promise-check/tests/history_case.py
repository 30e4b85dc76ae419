"""A test case that builds the history of the pipeline "p" from literal events."""

import json
import tempfile
import unittest
from pathlib import Path
from typing import Any

from history import Json
from verification.report import Report
from verification.verify import verify_history


def define_emitter(destination: str, *inputs: str, **properties: str) -> Json:
    return {
        "kind": "emitter",
        "inputs": list(inputs),
        "sink": {"type": "http", "url": f"/p/{destination}"},
        **properties,
    }


def create_attempt(start: float, status: int, **body: Any) -> Json:
    return {"start": start, "end": start + 0.01, "status": status, "body": body}


class HistoryCase(unittest.TestCase):
    """Each added change or request advances the clock by a second. The field v of a record equals its n."""

    def setUp(self) -> None:
        self.time = 100.0
        self.commits: list[Json] = []
        self.audit: list[str] = []
        self.events: list[Json] = [{"kind": "scenario", "timed": True}]
        servers = [{"name": name, "zone": name, "url": f"https://{name}"} for name in "abc"]
        self.cluster_events: list[Json] = [
            {"kind": "setup", "servers": servers},
            {"kind": "final", "commits": self.commits, "audit": self.audit},
        ]

    def add_event(self, kind: str, **properties: Any) -> Json:
        self.events.append({"kind": kind, "time": self.time + 0.01, **properties})
        return self.events[-1]

    def add_change(
        self, puts: dict[str, Json], deletes: tuple[str, ...] = (), downstream: tuple[str, ...] = ()
    ) -> Json:
        self.time += 1
        revision = len(self.commits) + 1
        self.commits.insert(0, {"id": f"c{revision}", "revision": revision, "state": "retired"})
        operations: list[Json] = [{"op": "delete", "node": f"p.{name}"} for name in deletes]
        operations += [{"op": "put", "node": f"p.{name}", "definition": node} for name, node in puts.items()]
        gates = [{"node": f"p.{name}", "ingestors": ["p.in"]} for name in (*puts, *deletes, *downstream)]
        attempt = create_attempt(self.time, 200, revision=revision, scope={"gates": gates})
        change = {"id": f"c{revision}", "operations": operations, "valid": True, "active_time": attempt["end"]}
        return self.add_event("change", **change, plan=attempt, attempts=[attempt])

    def add_request(self, *numbers: int, revision: int = 1, **fields: Any) -> Json:
        self.time += 1
        records = [{"k": "a", "n": number, "v": number, **fields} for number in numbers]
        attempt = create_attempt(
            self.time, 200, receipts=[{"id": f"r{each}", "revision": revision} for each in numbers]
        )
        request = {"records": records, "scheduled_times": [self.time] * len(numbers), "attempts": [attempt]}
        return self.add_event("request", ingestor="in", intent="valid", start=self.time, **request)

    def add_delivery(self, destination: str, number: int, suffix: str = "", revision: int = 1, **fields: Any) -> Json:
        row = {"_id": f"r{number}{suffix}", "_revision": revision, "k": "a", "n": number, "v": number, **fields}
        name = destination if ":" in destination else f"http:{destination}"
        return self.add_event("delivery", destination=name, rows=[row], format="json", acknowledged=True, connection=1)

    def add_fault(self, *servers: str) -> None:
        self.cluster_events.append({"kind": "fault", "start": self.time, "time": self.time + 1, "servers": servers})

    def verify_events(self) -> Report:
        with tempfile.TemporaryDirectory() as directory:
            for name, events in (("p", self.events), ("cluster", self.cluster_events)):
                Path(directory, f"{name}.jsonl").write_text("\n".join(map(json.dumps, events)))
            return verify_history(Path(directory))

    def assert_no_violation(self) -> None:
        report = self.verify_events()
        self.assertFalse(report.violation_counts, report.format_text())

    def assert_violation(self, promise: str, text: str) -> None:
        report = self.verify_events()
        is_found = any(each == promise and text in problem for each, problem, _ in report.violation_counts)
        self.assertTrue(is_found, report.format_text())
