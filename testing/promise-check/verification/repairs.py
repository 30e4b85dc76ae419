"""What the repair commands of docs/repair.md change in the expected outputs, and their audit records."""

import dataclasses
from collections import defaultdict

from history import Json, get_destination
from verification.faults import Condition, Faults
from verification.records import Record
from verification.reference import Evaluator, Output
from verification.report import Report
from verification.revisions import Revisions

PAUSE_PROPAGATION_SECONDS = 1


def apply_repairs(
    outputs: list[Output], records: list[Record], repairs: list[Json], revisions: Revisions, evaluator: Evaluator
) -> list[Output]:
    """Each repair names an emitter, its wrong revision, and the next revision, which corrects it."""
    outputs_by_range = defaultdict(list)
    for output in outputs:
        outputs_by_range[output.node, output.revision.number].append(output)
    for repair in repairs:
        emitter, (wrong_number, corrected_number) = repair["emitter"], repair["revisions"]
        corrected = revisions.get_revision(corrected_number)
        originals = outputs_by_range[emitter, wrong_number]
        reprocessed = [
            output
            for record in records
            if wrong_number <= record.revision_number < corrected_number
            for output in evaluator.evaluate_record(record, corrected)
            if output.node == emitter
        ]
        if repair["command"].endswith("replay"):
            original_ids = {output.id for output in originals}
            originals += [
                dataclasses.replace(output, is_ordered=False, is_required=repair["complete"])
                for output in reprocessed
                if output.id not in original_ids
            ]
            continue
        destination = get_destination(corrected.nodes[emitter]["sink"])
        redirected = [dataclasses.replace(output, destination=destination) for output in originals]
        for output in originals:  # The wrong destination receives them and refuses them.
            output.is_required = False
        repaired = {"backlog/redirect": redirected, "redirectBacklog": redirected, "backlog/reprocess": reprocessed}
        originals += [
            dataclasses.replace(output, is_ordered=repair["ordered"]) for output in repaired.get(repair["command"], [])
        ]
    return [output for outputs in outputs_by_range.values() for output in outputs]


def check_commands(pipeline: str, commands: list[Json], audit_actions: list[str], report: Report) -> None:
    audit_words = [set(action.split()) for action in audit_actions]
    for command in commands:
        name, status = command["command"], command["status"]
        report.add_count(f"commands: {name} with status {status}")
        words = {name.split("/")[-1], f"{pipeline}.{command['node']}"}
        details = {"command": name, "node": command["node"], "time": command["start"], "body": command["body"]}
        if status == 200 and not any(words <= each for each in audit_words):
            report.add_violation("P3", "A repair command is not in the audit log", **details)
        elif status not in (200, 409):  # 409: no backlog, a reorder, or the log no longer holds the range.
            report.add_violation("P3", f"A valid repair command got {status}", **details)


def check_pauses(commands: list[Json], outputs: list[Output], faults: Faults, report: Report) -> None:
    """Once a pause has reached its emitter, no new record is delivered until the resume, through any failover."""
    pause_times = {
        each["node"]: each["end"] + PAUSE_PROPAGATION_SECONDS
        for each in commands
        if each["command"] == "pause"
        and faults.get_condition(each["start"], each["end"] + PAUSE_PROPAGATION_SECONDS) is Condition.HEALTHY
    }
    resume_times = {each["node"]: each["start"] for each in commands if each["command"] == "resume"}
    for output in outputs:
        node, send_time = output.node, output.record.request["start"]
        if node in pause_times and pause_times[node] < send_time < output.delivery_time < resume_times.get(node, 0):
            report.add_violation("P3", "A paused emitter delivered a new record", id=output.id, time=send_time)
