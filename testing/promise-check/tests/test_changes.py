"""Doctored outcomes and scopes of changes."""

from recording.scenario import define_ingestor
from tests.history_case import HistoryCase, create_attempt, define_emitter

NODES = {"in": define_ingestor(), "out": define_emitter("out", "in")}


class ChangeTest(HistoryCase):
    def setUp(self) -> None:
        super().setUp()
        self.add_change(NODES)
        self.change = self.add_change({"new": define_emitter("new", "in")})
        self.assert_no_violation()

    def test_detects_second_commit(self) -> None:
        self.commits.insert(0, self.commits[0] | {"revision": 3})
        self.assert_violation("P6", "committed twice")

    def test_detects_commit_of_refused_change(self) -> None:
        self.change["attempts"] = [create_attempt(self.time, 400)]
        self.assert_violation("P6", "two outcomes")

    def test_detects_lost_commit(self) -> None:
        del self.commits[0]
        self.assert_violation("P6", "two outcomes")

    def test_detects_change_that_never_activates(self) -> None:
        self.commits[0]["state"] = "committed"
        self.assert_violation("P6", "still committed")

    def test_detects_stale_read(self) -> None:
        self.add_event("graph", start=self.time + 1, revision=1, nodes=NODES)
        self.assert_violation("P6", "stale")

    def test_detects_lost_operation(self) -> None:
        self.add_event("graph", start=self.time + 1, revision=2, nodes=NODES)
        self.assert_violation("P6", "serial result")

    def test_detects_sibling_in_scope(self) -> None:
        self.change["attempts"][0]["body"]["scope"]["gates"].append({"node": "p.out", "ingestors": ["p.in"]})
        self.assert_violation("P10", "scope")

    def test_detects_slow_activation_only_within_fault_model(self) -> None:
        self.change["active_time"] += 6
        self.add_fault("a")
        self.assert_violation("P7", "submission to active")
        self.add_fault("b")
        self.assert_no_violation()
