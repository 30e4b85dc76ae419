"""Keyed relays, new partition counts and replays into state: valid histories, and then doctored ones."""

from history import Json
from recording.scenario import define_ingestor, define_junction
from tests.history_case import HistoryCase, define_emitter
from verification.windows import format_time

COUNT: list[Json] = [
    {"state": {"count": {"initial": 0, "update": "state.count + 1"}}},
    {"set": {"arrival": "state.count"}},
]
WINDOW = {"window": {"time": "t", "size": "5s", "lateness": "0s", "aggregates": {"total": {"sum": "v"}}}}
FIRST_WINDOW: Json = {"t": format_time(1), "windowStart": format_time(0), "windowEnd": format_time(5), "partial": True}


class KeyedRelayTest(HistoryCase):
    def add_pipeline(self, destination: str, *steps: Json) -> None:
        nodes = {"in": define_ingestor(), "relay": {"kind": "relay", "inputs": ["in"], "key": "g"}}
        self.add_change(
            nodes | {"steps": define_junction("relay", *steps), "out": define_emitter(destination, "steps")}
        )

    def test_detects_record_that_is_counted_twice(self) -> None:
        self.add_pipeline("out", *COUNT)
        self.add_request(1, g=7)
        self.add_request(2, g=7, k="b")
        self.add_delivery("out", 2, g=7, k="b", arrival=1)
        delivery = self.add_delivery("out", 1, g=7, arrival=2)
        self.assert_no_violation()
        delivery["rows"][0]["arrival"] = 3
        self.assert_violation("P5", "differs from the reference")

    def test_detects_state_that_reorders_key(self) -> None:
        self.add_pipeline("out", *COUNT)
        self.add_request(1, 2, g=7)
        self.add_delivery("out", 1, g=7, arrival=2)
        self.add_delivery("out", 2, g=7, arrival=1)
        self.assert_violation("P8", "Keyed state")

    def test_detects_lost_window_part(self) -> None:
        self.add_pipeline("group-windows", WINDOW)
        self.add_request(1, 2, 3, g=7, t=format_time(1))
        self.add_delivery("group-windows", 1, "/i0", g=7, recordCount=2, total=3, **FIRST_WINDOW)
        self.assert_violation("P5", "do not sum")
        self.add_delivery("group-windows", 3, "/i0", g=7, recordCount=1, total=3, **FIRST_WINDOW)
        self.assert_no_violation()


class PartitionTest(HistoryCase):
    def test_detects_window_that_new_count_splits(self) -> None:
        steps = define_junction("in", WINDOW)
        self.add_change({"in": define_ingestor(1), "steps": steps, "out": define_emitter("out", "steps")})
        self.add_request(1, t=format_time(1))
        self.add_change({"in": define_ingestor(2)}, downstream=("steps", "out"))
        self.assert_no_violation()
        self.add_delivery("out", 1, "/change", recordCount=1, total=1, **FIRST_WINDOW)
        self.assert_violation("P1", "no accepted record explains")

    def test_detects_record_that_is_replayed_twice(self) -> None:
        nodes = {"in": define_ingestor(), "check": define_junction("in", {"filter": "v > 1"})}
        self.add_change(nodes | {"count": define_junction("check", *COUNT), "out": define_emitter("out", "count")})
        self.add_request(1, 2)
        self.add_change({"check": define_junction("in", {"filter": "v > 0"})}, downstream=("count", "out"))
        self.add_event("stateful_replay", revisions=[1, 2], emitter=None)
        self.add_delivery("out", 2, arrival=1)
        self.assert_violation("P1", "missing")
        self.add_delivery("out", 1, revision=2, arrival=2)
        self.assert_no_violation()
        self.add_delivery("out", 1, revision=2, arrival=3)
        self.assert_violation("P4", "copies of an output differ")
