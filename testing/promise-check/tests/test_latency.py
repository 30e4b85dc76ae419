"""Doctored latencies. Each change edits the emitter "edited", and "sibling" is outside its scope."""

from recording.scenario import define_ingestor
from tests.history_case import HistoryCase, define_emitter


class LatencyTest(HistoryCase):
    def setUp(self) -> None:
        super().setUp()
        self.add_change({"in": define_ingestor(), "sibling": define_emitter("sibling", "in")})
        for number in range(600):
            self.add_request(number)
            self.add_delivery("sibling", number)
        change = self.add_change({"edited": define_emitter("edited", "in")})
        change["active_time"] += 2
        self.add_request(*range(600, 1200), revision=2)
        self.sibling = [self.add_delivery("sibling", number, revision=2) for number in range(600, 1200)]
        self.edited = [self.add_delivery("edited", number, revision=2) for number in range(600, 1200)]
        self.assert_no_violation()

    def test_detects_higher_p99_outside_scope(self) -> None:
        for delivery in self.sibling[-20:]:
            delivery["time"] += 0.01
        self.assert_violation("P9", "p99")

    def test_detects_stall_outside_scope(self) -> None:
        self.sibling[-1]["time"] += 0.2
        self.assert_violation("P9", "latency outside")

    def test_detects_pause_in_scope_with_longer_bound_during_fault(self) -> None:
        self.edited[-1]["time"] += 0.2
        self.assert_violation("P11", "no fault")
        self.add_fault("a")
        self.assert_no_violation()
        self.edited[-1]["time"] += 2
        self.assert_violation("P11", "one server")

    def test_detects_new_sink_that_waits_for_stalled_former_one(self) -> None:
        self.add_event("stall", destination="http:edited", start=self.time, time=self.time + 60)
        self.add_change({"edited": define_emitter("moved", "in")})["active_time"] += 2
        self.add_request(1200, revision=3)
        self.add_delivery("sibling", 1200, revision=3)
        moved = self.add_delivery("moved", 1200, revision=3)
        self.assert_no_violation()
        moved["time"] += 30
        self.assert_violation("P11", "no fault")
