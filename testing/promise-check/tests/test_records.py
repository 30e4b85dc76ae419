"""Doctored receipts and deliveries."""

from history import Json
from recording.scenario import define_ingestor, define_junction
from tests.history_case import HistoryCase, create_attempt, define_emitter

NODES = {
    "in": define_ingestor(),
    "raw": define_emitter("raw", "in"),
    "mark": define_junction("in", {"set": {"m": "v + 10"}}),
    "out": define_emitter("old", "mark"),
}


class RecordTest(HistoryCase):
    def setUp(self) -> None:
        super().setUp()
        self.add_change(NODES)
        self.request = self.add_request(1, 2)
        self.raw = [self.add_delivery("raw", number) for number in (1, 2)]
        self.old = [self.add_delivery("old", number, m=number + 10) for number in (1, 2)]
        self.change = self.add_change(
            {"mark": define_junction("in", {"set": {"m": "v + 20"}}), "out": define_emitter("new", "mark")}
        )
        self.add_request(3, revision=2)
        self.add_delivery("raw", 3, revision=2)
        self.new = self.add_delivery("new", 3, revision=2, m=23)
        self.assert_no_violation()

    def test_accepts_duplicates_after_later_records(self) -> None:
        self.events += self.raw
        self.assert_no_violation()

    def test_accepts_unacknowledged_request_at_all_sinks_or_none(self) -> None:
        self.request["attempts"] = [create_attempt(102, 0)]
        self.add_request(4)["attempts"] = [create_attempt(self.time, 503)]
        self.assert_no_violation()

    def test_detects_lost_output(self) -> None:
        self.events.remove(self.old[0])
        self.assert_violation("P1", "missing")

    def test_detects_refused_delivery_that_is_never_repeated(self) -> None:
        self.new["acknowledged"] = False
        self.assert_violation("P1", "missing")

    def test_detects_unacknowledged_record_at_one_of_two_sinks(self) -> None:
        self.request["attempts"] = [create_attempt(102, 0)]
        self.events.remove(self.old[0])
        self.assert_violation("P1", "missing")

    def test_detects_partly_accepted_request(self) -> None:
        self.request["attempts"] = [create_attempt(102, 0)]
        self.events.remove(self.old[0])
        self.events.remove(self.raw[0])
        self.assert_violation("P1", "in part")

    def test_detects_accepted_conflicting_request(self) -> None:
        self.request["intent"] = "conflicting"
        self.assert_violation("P1", "not refused")

    def test_detects_refused_valid_request(self) -> None:
        self.add_request(4)["attempts"] = [create_attempt(self.time, 404)]
        self.assert_violation("P1", "got 404")

    def test_detects_earlier_record_at_new_sink(self) -> None:
        self.add_delivery("new", 2, m=12)
        self.assert_violation("P1", "no accepted record explains")

    def test_detects_stale_revision(self) -> None:
        self.add_request(4, revision=1)
        self.assert_violation("P2", "active before it was sent")
        self.assert_violation("P2", "decreased")

    def test_detects_backlog_in_another_format(self) -> None:
        self.old[1]["format"] = "csv"
        self.assert_violation("P3", "format")

    def test_detects_other_receipts_for_retry(self) -> None:
        self.request["attempts"].append(create_attempt(102.5, 200, receipts=[{"id": "r9", "revision": 1}]))
        self.assert_violation("P4", "two ids")

    def test_detects_differing_copy(self) -> None:
        self.add_delivery("old", 1, m=21)
        self.assert_violation("P4", "copies")

    def test_detects_shared_id(self) -> None:
        self.request["attempts"][0]["body"]["receipts"][1]["id"] = "r1"
        self.assert_violation("P4", "share an id")

    def test_detects_new_id_after_reverted_deletion(self) -> None:
        self.add_change({}, tuple(NODES))
        self.add_change({name: NODES[name] for name in ("in", "raw")})
        self.add_delivery("raw", 2, revision=4, _id="s1")
        self.assert_violation("P4", "two ids")

    def test_detects_lost_receipts_after_replacement(self) -> None:
        self.add_change({"in": define_ingestor(7)}, ("in",), ("raw", "mark", "out"))
        self.request["attempts"] = [create_attempt(102, 0), create_attempt(self.time + 1, 409)]
        self.assert_violation("P1", "got 409")

    def test_detects_new_logic_under_old_revision_label(self) -> None:
        self.old[1]["rows"][0]["m"] = 22
        self.assert_violation("P5", "differs from the reference")

    def test_detects_two_revisions_of_one_record(self) -> None:
        self.raw[1]["rows"][0]["_revision"] = 2
        self.assert_violation("P5", "two revisions")

    def test_detects_old_logic_after_sink_saw_new_logic(self) -> None:
        self.change["active_time"] = self.time + 2
        self.add_request(4, revision=1, k="b")
        self.assert_violation("P6", "a sink had seen")

    def test_detects_reordering(self) -> None:
        self.old[0]["rows"], self.old[1]["rows"] = self.old[1]["rows"], self.old[0]["rows"]
        self.assert_violation("P8", "out of order")

    def test_detects_reordering_across_rename(self) -> None:
        self.add_change({"renamed": NODES["raw"]}, ("raw",))
        self.add_request(4, revision=3)
        self.events.remove(overtaking := self.add_delivery("raw", 4, revision=3))
        self.events.insert(0, overtaking)
        self.assert_violation("P8", "out of order")

    def test_detects_reordering_across_reroute_between_emitters_of_one_sink(self) -> None:
        def define_split(condition: str) -> Json:
            return define_junction("in") | {"routes": [{"name": "moved", "when": condition}]}

        emitters = {"first": define_emitter("both", "split:default"), "second": define_emitter("both", "split:moved")}
        self.add_change({"split": define_split("0 > v")} | emitters, ("raw", "mark", "out"))
        self.add_request(4, revision=3)
        self.add_change({"split": define_split("v + 1 > 0")}, (), tuple(emitters))
        self.add_request(5, revision=4)
        overtaken = self.add_delivery("both", 4, revision=3)
        self.add_delivery("both", 5, revision=4)
        self.assert_no_violation()
        self.events.remove(overtaken)
        self.events.append(overtaken)
        self.assert_violation("P8", "out of order")

    def test_detects_reordering_between_concurrent_emitters_of_one_sink(self) -> None:
        split = define_junction("in") | {"routes": [{"name": "high", "when": "v > 4"}]}
        emitters = {"first": define_emitter("both", "split:default"), "second": define_emitter("both", "split:high")}
        self.add_change({"split": split} | emitters, ("raw", "mark", "out"))
        self.add_request(4, 5, revision=3)
        first, second = (self.add_delivery("both", number, revision=3) for number in (4, 5))
        self.assert_no_violation()
        first["rows"], second["rows"] = second["rows"], first["rows"]
        self.assert_violation("P8", "out of order")
