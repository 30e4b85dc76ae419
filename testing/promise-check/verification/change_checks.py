"""Checks the outcomes and scopes of changes, and reads of the graph (P6, P10)."""

import itertools

from history import Json
from verification.report import Report
from verification.revisions import Flow, Revisions, RevisionTimeline, get_node_name


def check_commit_log(commits: list[Json], report: Report) -> None:
    """commits is the cluster's list of changes, newest first."""
    if len({commit["id"] for commit in commits}) < len(commits):
        report.add_violation("P6", "A change id was committed twice")
    for newer, older in itertools.pairwise(commits):
        if newer["revision"] != older["revision"] + 1:
            report.add_violation("P6", "Revisions are not consecutive", older=older, newer=newer)


def find_commits(changes: list[Json], commits: list[Json]) -> dict[str, Json]:
    """Returns the commits by id. For a change that has left the cluster's history, its response counts."""
    expired_commits = [
        {"id": change["id"], "revision": attempt["body"]["revision"], "state": "retired"}
        for change in changes
        for attempt in change["attempts"]
        if attempt["status"] in (200, 202) and attempt["body"]["revision"] < commits[-1]["revision"]
    ]
    return {commit["id"]: commit for commit in expired_commits + commits}


def check_changes(changes: list[Json], commits: dict[str, Json], revisions: Revisions, report: Report) -> None:
    active = RevisionTimeline([(each.active_time, each.number) for each in revisions])
    for change in changes:
        commit, attempts = commits.get(change["id"]), change["attempts"]
        number = commit["revision"] if commit else None
        details = {"id": change["id"], "revision": number, "time": attempts[0]["start"]}
        report.add_count("changes committed" if commit else "changes refused")
        outcomes = {each["body"]["revision"] for each in attempts if each["status"] in (200, 202)}
        outcomes |= {None for each in attempts if each["status"] in (400, 409)}
        if outcomes - {number}:
            report.add_violation("P6", "A change has two outcomes", **details, outcomes=outcomes)
        if not commit:
            continue
        if not change["valid"]:
            report.add_violation("P6", "An invalid change was committed", **details)
        if commit["state"] != "retired":
            report.add_violation("P6", f"A change is still {commit['state']} after the drain", **details)
        if commit["revision"] < active.get_highest_number(attempts[0]["start"]):
            report.add_violation("P6", "A change precedes one that was active before its submission", **details)
        _check_scope(change, revisions.get_revision(commit["revision"]).scope, details, report)


def check_graph_reads(reads: list[Json], revisions: Revisions, report: Report) -> None:
    active = RevisionTimeline([(each.active_time, each.number) for each in revisions])
    for read in reads:
        details = {"revision": read["revision"], "time": read["start"]}
        if read["revision"] < active.get_highest_number(read["start"]):
            report.add_violation("P6", "A read of the graph is stale", **details)
        if read["nodes"] != revisions.get_revision(read["revision"]).nodes:
            report.add_violation("P6", "The graph differs from the serial result of its changes", **details)


def _check_scope(change: Json, affected_flows: set[Flow], details: Json, report: Report) -> None:
    responses = [attempt for attempt in change["attempts"] if attempt["status"] in (200, 202)]
    for response in responses + ([change["plan"]] if "planHash" in change else []):
        gates = response["body"]["scope"]["gates"]
        flows = {(get_node_name(each), get_node_name(gate["node"])) for gate in gates for each in gate["ingestors"]}
        if flows != affected_flows:
            difference = {"extra_flows": flows - affected_flows, "missing_flows": affected_flows - flows}
            report.add_violation("P10", "The announced scope differs from the affected flows", **details, **difference)
            return
