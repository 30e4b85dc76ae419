"""Runs every check on a history, one pipeline at a time."""

from pathlib import Path
from urllib.parse import urlsplit

from history import CLUSTER_STREAM, Events, Json, read_events
from verification.change_checks import check_changes, check_commit_log, check_graph_reads, find_commits
from verification.faults import Faults
from verification.output_checks import check_atomic_activation, check_deliveries, check_order
from verification.records import find_accepted_records
from verification.reference import Evaluator
from verification.repairs import apply_repairs, check_commands, check_pauses
from verification.report import Report
from verification.request_checks import RequestChecks
from verification.revisions import Revisions
from verification.timing_checks import TimingChecks


def verify_history(directory: Path) -> Report:
    report = Report()
    cluster_events = read_events(directory / f"{CLUSTER_STREAM}.jsonl")
    for error in cluster_events["error"]:
        report.add_violation("Run", "The run failed", time=error["time"], detail=error["detail"])
    if not cluster_events["final"] or not cluster_events["final"][0]["commits"]:
        report.add_violation("Run", "The history lacks the final list of changes, so nothing was checked")
        return report
    final_state = cluster_events["final"][0]
    check_commit_log(final_state["commits"], report)
    timing = TimingChecks(Faults(cluster_events), report)
    for path in sorted(directory.glob("*.jsonl")):
        if path.stem != CLUSTER_STREAM:
            report.pipeline = path.stem
            _verify_pipeline(path.stem, read_events(path), final_state, timing, report)
    report.pipeline = "all pipelines"
    hosts = {urlsplit(server["url"]).hostname for server in cluster_events["setup"][0]["servers"]}
    timing.check_latencies(is_one_machine=len(hosts) == 1)
    return report


def _verify_pipeline(pipeline: str, events: Events, final_state: Json, timing: TimingChecks, report: Report) -> None:
    commits = find_commits(events["change"], final_state["commits"])
    valid_changes = [change for change in events["change"] if change["valid"]]
    revisions = Revisions(valid_changes, {change_id: commit["revision"] for change_id, commit in commits.items()})
    check_changes(events["change"], commits, revisions, report)
    check_graph_reads(events["graph"], revisions, report)
    check_commands(pipeline, events["command"], final_state["audit"], report)

    records_by_number = find_accepted_records(events)
    request_checks = RequestChecks(revisions, records_by_number, report)
    for request in events["request"]:
        request_checks.check_request(request)

    records = [record for records in records_by_number.values() for record in records]
    evaluator = Evaluator(pipeline, revisions, events)
    outputs = apply_repairs(list(evaluator.evaluate_records(records)), records, events["repair"], revisions, evaluator)
    check_deliveries(outputs, events["delivery"], report)
    check_order(outputs, revisions, evaluator, report)
    check_atomic_activation(outputs, revisions, report)
    check_pauses(events["command"], outputs, timing.faults, report)

    timing.check_activations(valid_changes, revisions)
    if events["scenario"][0]["timed"]:
        timing.add_outputs(outputs, revisions, events["stall"])
        if not any(revision.scope for revision in revisions[2:]):
            timing.check_connections(events["delivery"])
