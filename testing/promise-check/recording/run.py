"""The phases of a run: create the pipelines, apply load, drain, and record the final state."""

import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from history import CLUSTER_STREAM, HistoryWriter, get_time
from recording.api import Api
from recording.brokers import Brokers
from recording.connector_scenarios import Kafka, Mqtt, Postgres
from recording.context import Context, Network
from recording.graph_scenarios import (
    Diamond,
    FullBacklog,
    KeyedState,
    Reroutes,
    SharedRelay,
    StalledSink,
    Unchanged,
    Windows,
)
from recording.http_sink import HttpSink
from recording.ingestor_scenarios import Replacements, SchemaChanges
from recording.monitor import Monitor
from recording.repair_scenario import Repairs
from recording.scenario import Scenario, Task

HTTP_SCENARIOS: dict[str, Callable[[Context], Scenario]] = {
    each.name: each
    for each in (
        Unchanged,
        Diamond,
        SharedRelay,
        StalledSink,
        Reroutes,
        FullBacklog,
        KeyedState,
        Windows,
        SchemaChanges,
        Replacements,
        Repairs,
    )
}
CONNECTOR_SCENARIOS: dict[str, Callable[[Context, Brokers], Scenario]] = {
    each.name: each for each in (Mqtt, Kafka, Postgres)
}
SCENARIO_NAMES = [*HTTP_SCENARIOS, *CONNECTOR_SCENARIOS]
PHASE_TIMEOUT_SECONDS = 120
DRAINED_IDLE_SECONDS = 8


def create_context(cluster_file: Path, network: Network, history_directory: Path) -> Context:
    api, history = Api(cluster_file), HistoryWriter(history_directory)
    history.write_event(CLUSTER_STREAM, "setup", servers=list(api.servers.values()))
    sink = HttpSink((network.bind_host, network.allocate_port()), history)
    return Context(api, history, Monitor(api, history), network, sink, f"check{int(get_time()) % 10**6}")


def create_scenario(name: str, context: Context, brokers: Brokers) -> Scenario:
    return HTTP_SCENARIOS[name](context) if name in HTTP_SCENARIOS else CONNECTOR_SCENARIOS[name](context, brokers)


def record_history(
    context: Context, scenarios: list[Scenario], duration_seconds: float, extra_tasks: list[Task]
) -> None:
    context.api.retry_deadline = get_time() + PHASE_TIMEOUT_SECONDS
    for scenario in scenarios:
        context.history.write_event(scenario.pipeline.name, "scenario", timed=scenario.is_timed)
        scenario.pipeline.require_change(scenario.generate_nodes())
    tasks = extra_tasks + [task for scenario in scenarios for task in scenario.list_tasks()]
    print(f"{time.strftime('%T')} load started", flush=True)
    context.api.retry_deadline = get_time() + duration_seconds + PHASE_TIMEOUT_SECONDS
    with ThreadPoolExecutor(len(tasks)) as executor:
        executor.map(partial(_run_task, context), tasks)
        try:
            time.sleep(duration_seconds)
        finally:
            context.stopped.set()
    print(f"{time.strftime('%T')} load ended", flush=True)
    _wait_until_drained(context, scenarios)
    context.api.retry_deadline = get_time() + PHASE_TIMEOUT_SECONDS
    for scenario in scenarios:
        _run_task(context, scenario.record_final_state)
    _record_control_state(context)
    context.history.close()
    for scenario in scenarios:
        scenario.pipeline.delete_nodes()


def _run_task(context: Context, task: Task) -> None:
    try:
        task()
    except Exception:  # The verification fails on this event.
        context.history.write_event(CLUSTER_STREAM, "error", detail=traceback.format_exc())
        traceback.print_exc()


def _wait_until_drained(context: Context, scenarios: list[Scenario]) -> None:
    context.api.retry_deadline = get_time() + PHASE_TIMEOUT_SECONDS
    while get_time() < context.api.retry_deadline:
        idle_seconds = get_time() - max(context.history.last_delivery_time, context.monitor.last_fault_time)
        if idle_seconds > DRAINED_IDLE_SECONDS and not any(each.pipeline.has_backlog() for each in scenarios):
            return
        time.sleep(1)
    detail = f"The cluster did not recover and drain: timeout_seconds={PHASE_TIMEOUT_SECONDS}"
    context.history.write_event(CLUSTER_STREAM, "error", detail=detail, status=context.api.get_document("/v1/status"))


def _record_control_state(context: Context) -> None:
    commits, query = [], ""
    while changes := context.api.get_document(f"/v1/changes?limit=500{query}").get("changes"):
        commits += [{name: change[name] for name in ("id", "revision", "state")} for change in changes]
        query = f"&before={changes[-1]['revision']}"
    audit = [each["action"] for each in context.api.get_document("/v1/audit?limit=1000").get("records", [])]
    context.history.write_event(CLUSTER_STREAM, "final", commits=commits, audit=audit)
