"""Checks the time bounds of P7, P9 and P11, where the fault model says that they hold."""

from collections import defaultdict

from history import Json
from verification.faults import RECOVERY_SECONDS, Condition, Faults, IntervalIndex
from verification.reference import Output
from verification.report import Report
from verification.revisions import Revision, Revisions

ACTIVATION_BOUND_SECONDS = 5
FAILOVER_BOUND_SECONDS = 2
# The JVMs compile their hot paths during the first seconds of load.
WARMUP_SECONDS = 10
MIN_SAMPLE_COUNT = 500


class TimingChecks:
    """Collects the latencies of all pipelines, and then compares them with those of periods without changes."""

    def __init__(self, faults: Faults, report: Report) -> None:
        self.faults = faults
        self._report = report
        self._changes: IntervalIndex[bool] = IntervalIndex()
        # Scheduled time and latency of outputs, by whether a change had them in scope and by condition.
        self._samples: defaultdict[tuple[bool, Condition], list[tuple[float, float]]] = defaultdict(list)

    def check_activations(self, changes: list[Json], revisions: Revisions) -> None:
        for change in changes:
            start, last_attempt = change["attempts"][0]["start"], change["attempts"][-1]
            end = change["active_time"] or change["time"]
            self._changes.add_interval(start, end, True)
            condition = self.faults.get_condition(start, end)
            if condition is Condition.UNBOUNDED:
                continue
            details = {"id": change["id"], "time": start}
            planned_number = change["plan"]["body"]["revision"] or 0
            if change["active_time"]:
                name = f"submission to active, with {condition.value}"
                self._report.add_measurement("P7", name, end - start, ACTIVATION_BOUND_SECONDS, **details)
            elif last_attempt["status"] != 409 or not any(
                each.number > planned_number and each.submit_time < end for each in revisions
            ):
                detail = last_attempt["body"]["detail"]
                self._report.add_violation("P7", "A valid change was refused", **details, detail=detail)

    def add_outputs(self, outputs: list[Output], revisions: Revisions, stall_events: list[Json]) -> None:
        changes: IntervalIndex[Revision] = IntervalIndex()
        for revision in revisions[1:]:
            changes.add_interval(revision.submit_time, min(revision.active_time, revision.submit_time + 600), revision)
        stalls: IntervalIndex[str] = IntervalIndex()
        for stall in stall_events:
            stalls.add_interval(stall["start"], stall["time"] + RECOVERY_SECONDS, stall["destination"])
        for output in (each for each in outputs if each.is_ordered and each.delivery_index is not None):
            start, end = output.record.scheduled_time, output.delivery_time
            if output.destination in stalls.find_values(start, end):
                continue
            condition = self.faults.get_condition(start, end)
            is_distorted = condition is Condition.HEALTHY and self.faults.was_checker_delayed(start, end)
            if start > revisions[1].active_time + WARMUP_SECONDS and not is_distorted:
                flow = output.record.ingestor, output.node
                is_in_scope = any(flow in revision.scope for revision in changes.find_values(start, end))
                self._samples[is_in_scope, condition].append((start, end - start))

    def check_connections(self, deliveries: list[Json]) -> None:
        """For a pipeline outside every scope, until the first fault. After that, a primary may return at any time."""
        connections: set[int] = set()
        for delivery in deliveries:
            time, is_new = delivery["time"], connections and delivery["connection"] not in connections
            if is_new and self.faults.get_condition(deliveries[0]["time"], time) is Condition.HEALTHY:
                self._report.add_violation("P9", "An emitter outside every scope reconnected", time=time)
            connections.add(delivery["connection"])

    def check_latencies(self, *, is_one_machine: bool) -> None:
        p99_factor, p99_margin, maximum_margin = (1.25, 0.010, 0.250) if is_one_machine else (1.1, 0.002, 0.100)
        # The windows do not depend on the latency, because a slow output would more often overlap a change.
        samples = self._samples[False, Condition.HEALTHY]
        baseline = [latency for start, latency in samples if not self._changes.find_values(start - 0.3, start + 0.3)]
        outside_scope = [(start, latency) for start, latency in samples if self._changes.find_values(start, start)]
        if len(baseline) < MIN_SAMPLE_COUNT:
            return
        baseline_p99 = _compute_p99(baseline)
        if len(outside_scope) >= MIN_SAMPLE_COUNT:
            p99 = _compute_p99([latency for _, latency in outside_scope])
            self._report.add_measurement("P9", "p99 outside the scope", p99, baseline_p99 * p99_factor + p99_margin)
        for start, latency in outside_scope:
            self._report.add_measurement(
                "P9", "latency outside the scope", latency, max(baseline) + maximum_margin, time=start
            )
        for condition, margin in ((Condition.HEALTHY, maximum_margin), (Condition.ONE_ZONE, FAILOVER_BOUND_SECONDS)):
            for start, latency in self._samples[True, condition]:
                name = f"latency in the scope, with {condition.value}"
                self._report.add_measurement("P11", name, latency, baseline_p99 + margin, time=start)


def _compute_p99(values: list[float]) -> float:
    return sorted(values)[len(values) * 99 // 100]
