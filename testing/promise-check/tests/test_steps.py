"""The reference on outputs worked out from the documents, and then on doctored ones."""

from history import Json
from recording.scenario import define_ingestor, define_junction
from tests.history_case import HistoryCase, define_emitter


def format_time(seconds: int) -> str:
    return f"2020-01-01T00:00:{seconds:02}Z"


class StepTest(HistoryCase):
    def add_pipeline(self, *steps: Json, **fields: str) -> None:
        junction = define_junction("in", *steps)
        self.add_change({"in": define_ingestor(1, **fields), "steps": junction, "out": define_emitter("out", "steps")})

    def test_detects_state_that_counts_failed_record(self) -> None:
        state = {"total": {"initial": 0, "update": "state.total + v"}}
        self.add_pipeline({"state": state}, {"set": {"total": "state.total / (v % 2)"}})
        self.add_request(1, 2, 3)
        self.add_delivery("out", 1, total=1)
        dead_letter = self.add_delivery("dead-letters:steps", 2)
        delivery = self.add_delivery("out", 3, total=4)
        self.assert_no_violation()
        delivery["rows"][0]["total"] = 6
        self.events.remove(dead_letter)
        self.assert_violation("P5", "differs from the reference")
        self.assert_violation("P1", "missing")

    def test_detects_duplicate_that_passes(self) -> None:
        self.add_pipeline({"deduplicate": {"fields": ["k"], "within": "1d"}})
        self.add_request(1, 2)
        self.add_delivery("out", 1)
        self.assert_no_violation()
        self.add_delivery("out", 2)
        self.assert_violation("P1", "no accepted record explains")

    def test_detects_wrong_lookup_of_exploded_element(self) -> None:
        self.add_event("table", name="prices", text="e,price\n1,70\n2,80\n")
        explode = {"values": "[v, v + 1, 3]", "as": "e", "index": "i"}
        lookup = {"table": "prices", "key": "e", "fields": {"price": "int"}, "onMissing": "drop"}
        self.add_pipeline({"explode": explode}, {"lookup": lookup})
        self.add_request(1)
        self.add_delivery("out", 1, "/0", e=1, i=0, price=70)
        delivery = self.add_delivery("out", 1, "/1", e=2, i=1, price=80)
        self.assert_no_violation()
        delivery["rows"][0]["price"] = None
        self.assert_violation("P5", "differs from the reference")

    def test_detects_window_that_lacks_a_record(self) -> None:
        window = {"time": "t", "size": "5s", "lateness": "0s", "aggregates": {"total": {"sum": "v"}}}
        self.add_pipeline({"window": window}, t="timestamp")
        self.add_request(1, 2, 3, t=format_time(1))
        self.add_request(4, t=format_time(5))
        fields: Json = {
            "t": format_time(1),
            "windowStart": format_time(0),
            "windowEnd": format_time(5),
            "partial": False,
        }
        delivery = self.add_delivery("out", 1, "/w~key", recordCount=3, total=6, **fields)
        self.assert_no_violation()
        delivery["rows"][0] |= {"recordCount": 2, "total": 3}
        self.assert_violation("P5", "differs from the reference")

    def test_detects_diamond_without_distinct_ids(self) -> None:
        relay = {"kind": "relay", "inputs": ["in"]}
        self.add_change({"in": define_ingestor(), "relay": relay, "out": define_emitter("out", "in", "relay")})
        self.add_request(1)
        self.add_delivery("out", 1, "/p.in")
        delivery = self.add_delivery("out", 1, "/p.relay")
        self.assert_no_violation()
        delivery["rows"][0]["_id"] = "r1/p.in"
        self.assert_violation("P1", "missing")
