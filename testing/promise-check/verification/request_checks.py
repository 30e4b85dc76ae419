"""Checks each request's responses, and the ids and revisions of its records (P1, P2, P4, P5)."""

from collections import defaultdict

from history import RETRYABLE_STATUSES, Json
from verification.records import Record
from verification.report import Report
from verification.revisions import Revision, Revisions, RevisionTimeline


class RequestChecks:
    def __init__(self, revisions: Revisions, records: dict[int, list[Record]], report: Report) -> None:
        self._revisions = revisions
        self._records = records
        self._report = report
        self._submitted = RevisionTimeline([(each.submit_time, each.number) for each in revisions])
        activations = defaultdict(list)
        for revision in revisions:
            for ingestor in {ingestor for ingestor, _ in revision.scope}:
                activations[ingestor].append((revision.active_time, revision.number))
        self._active = {ingestor: RevisionTimeline(events) for ingestor, events in activations.items()}
        self._last_revision_by_key: dict[str, int] = {}

    def check_request(self, request: Json) -> None:
        """Requests must be passed in each producer's send order."""
        acceptances = [self._records[fields["n"]] for fields in request["records"]]
        self._report.add_count("records sent", len(acceptances))
        self._report.add_count("requests repeated", len(request["attempts"]) > 1)
        self._check_outcome(request, acceptances)
        for records in filter(None, acceptances):
            self._check_identity(records)
            self._check_revision(min(records, key=lambda record: record.revision_number))

    def _check_outcome(self, request: Json, acceptances: list[list[Record]]) -> None:
        report, attempts = self._report, request["attempts"]
        statuses = [attempt["status"] for attempt in attempts]
        accepted_count = sum(map(bool, acceptances))
        details = {"n": request["records"][0]["n"], "time": request["start"], "statuses": statuses[-5:]}
        details |= {"accepted_count": accepted_count, "record_count": len(acceptances)}
        details["detail"] = attempts[-1]["body"].get("detail") if attempts else None
        if request["intent"] in ("invalid", "conflicting"):
            if accepted_count or statuses[-1] != (400 if request["intent"] == "invalid" else 409):
                report.add_violation("P1", f"A request that is {request['intent']} was not refused as such", **details)
            return
        is_acknowledged = 200 in statuses or request["intent"] == "broker"
        if accepted_count < len(acceptances) and (accepted_count or is_acknowledged):
            problem = "An acknowledged record is lost" if is_acknowledged else "A request was accepted in part"
            report.add_violation("P1", problem, **details)
        report.add_count("requests accepted without an acknowledgement", bool(accepted_count and not is_acknowledged))
        report.add_count("requests that got 429", 429 in statuses)
        if attempts and statuses[-1] != 200:
            self._check_refusal(request, [record for records in acceptances for record in records], details)

    def _check_refusal(self, request: Json, records: list[Record], details: Json) -> None:
        ingestor, attempt = request["ingestor"], request["attempts"][-1]
        status = attempt["status"]
        if status in RETRYABLE_STATUSES:
            if len(request["attempts"]) > 1:
                self._report.add_violation("P1", "A request was retried until the end of the run", **details)
            return
        lowest_number = self._active[ingestor].get_highest_number(attempt["start"])
        highest_number = self._submitted.get_highest_number(attempt["end"])
        candidates = [each for each in self._revisions if lowest_number <= each.number <= highest_number]

        def explains_status(revision: Revision) -> bool:
            if ingestor not in revision.nodes:
                return bool(status == 404)
            return status == 400 and not all(revision.accepts_record(ingestor, each) for each in request["records"])

        if not any(map(explains_status, candidates)):
            self._report.add_violation("P1", f"A valid request got {status}", **details)
        elif status == 400 and records:
            self._report.add_violation("P1", "A request that got 400 was accepted", **details)

    def _check_identity(self, records: list[Record]) -> None:
        if len(records) == 1:
            return
        details = {"n": records[0].fields["n"], "receipts": [(each.id, each.revision_number) for each in records]}
        details["time"] = records[0].request["start"]
        if len({record.id for record in records}) < len(records):
            self._report.add_violation("P5", "A record has two revisions", **details)
        else:
            self._report.add_violation("P4", "A record has two ids", **details)

    def _check_revision(self, record: Record) -> None:
        number, key = record.revision_number, record.fields["k"]
        details = {"id": record.id, "revision": number, "time": record.request["start"]}
        if number < self._active[record.ingestor].get_highest_number(record.request["start"]):
            self._report.add_violation("P2", "A record lacks a change that was active before it was sent", **details)
        if self._revisions.get_revision(number).submit_time > record.first_seen_time:
            self._report.add_violation("P2", "A record has a change that was submitted later", **details)
        if number < self._last_revision_by_key.get(key, 0):
            self._report.add_violation("P2", "The revision of a key decreased", **details)
        self._last_revision_by_key[key] = number
