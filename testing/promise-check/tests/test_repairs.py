"""Doctored results of repair commands. Revision 1 drops record 1 and has a sink that never answers."""

from recording.scenario import define_ingestor, define_junction
from tests.history_case import HistoryCase, create_attempt, define_emitter


class RepairTest(HistoryCase):
    def add_repair(self, command: str) -> None:
        wrong_junction = define_junction("in", {"filter": "v != 1"})
        self.add_change({"in": define_ingestor(), "steps": wrong_junction, "out": define_emitter("old", "steps")})
        self.add_request(1, 2)
        self.add_change({"steps": define_junction("in"), "out": define_emitter("new", "steps")})
        self.add_event("command", command=command, node="out", **create_attempt(self.time, 200))
        self.repair = self.add_event(
            "repair", command=command, emitter="out", revisions=[1, 2], complete=True, ordered=True
        )
        self.audit.append(f"{command.split('/')[-1]} p.out")

    def test_detects_redirect_that_loses_backlog(self) -> None:
        self.add_repair("backlog/redirect")
        self.assert_violation("P1", "missing")
        self.add_delivery("new", 2)
        self.assert_no_violation()

    def test_detects_redirect_that_reorders_without_permission(self) -> None:
        self.add_repair("backlog/redirect")
        self.add_request(3, revision=2)
        self.add_delivery("new", 3, revision=2)
        self.add_delivery("new", 2)
        self.assert_violation("P8", "out of order")
        self.repair["ordered"] = False
        self.assert_no_violation()

    def test_detects_reprocess_with_old_logic(self) -> None:
        self.add_repair("backlog/reprocess")
        delivery = self.add_delivery("new", 1)
        self.add_delivery("new", 2)
        self.assert_no_violation()
        self.events.remove(delivery)
        self.assert_violation("P1", "missing")

    def test_detects_replay_that_omits_record(self) -> None:
        self.add_repair("replay")
        self.add_delivery("old", 2)
        self.assert_violation("P1", "missing")
        self.add_delivery("new", 1)
        self.assert_no_violation()

    def test_detects_discard_without_audit_record(self) -> None:
        self.add_repair("backlog/discard")
        self.assert_no_violation()
        self.audit.clear()
        self.assert_violation("P3", "audit")

    def test_detects_delivery_while_paused(self) -> None:
        self.add_repair("backlog/discard")
        self.add_event("command", command="pause", node="out", **create_attempt(self.time - 1, 200))
        self.add_request(3, revision=2)
        self.add_delivery("new", 3, revision=2)
        self.add_event("command", command="resume", node="out", **create_attempt(self.time + 1, 200))
        self.assert_violation("P3", "paused")
