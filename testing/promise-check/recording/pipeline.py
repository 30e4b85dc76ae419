"""An operator's recorded calls for one pipeline."""

import itertools
import random
import time
from collections.abc import Iterable

from history import DEAD_LETTER_PREFIX, Json, get_time
from recording.context import Context


class Pipeline:
    def __init__(self, context: Context, name: str) -> None:
        self.name = f"{context.pipeline_prefix}-{name}"
        self.nodes: dict[str, Json] = {}
        self._api = context.api
        self._history = context.history
        self._change_numbers = itertools.count()
        self._used_node_names: set[str] = set()

    def submit_change(
        self,
        puts: dict[str, Json],
        deletes: Iterable[str] = (),
        *,
        reset_state: bool = False,
        redirect_backlog: bool = False,
        valid: bool = True,
    ) -> int | None:
        """Plans and submits a change. Returns its revision once it is active, or None if it is refused."""
        deletes = list(deletes)
        put: Json = {"op": "put", "resetState": True} if reset_state else {"op": "put"}
        operations: list[Json] = [{"op": "delete", "node": f"{self.name}.{node}"} for node in deletes]
        operations += [put | {"node": f"{self.name}.{node}", "definition": each} for node, each in puts.items()]
        request: Json = {"id": f"{self.name}-{next(self._change_numbers)}", "operations": operations}
        request["allowKeyMoves"] = True  # The reference evaluation also keeps state for each junction.
        if redirect_backlog:
            request["redirectBacklog"] = True
        self._used_node_names.update(puts)
        plan = self._api.call_with_retries("POST", "/v1/changes?dryRun=true", request, timeout=1)[-1]
        if plan["status"] == 200 and random.random() < 0.7:
            request["planHash"] = plan["body"]["planHash"]
        attempts = []
        if random.random() < 0.2:
            attempts.append(self._api.call_once("POST", "/v1/changes", request, timeout=random.uniform(0.002, 0.03)))
        attempts += self._api.call_with_retries("POST", "/v1/changes", request, timeout=1.5)
        status = attempts[-1]["status"]
        revision: int | None = attempts[-1]["body"]["revision"] if status in (200, 202) else None
        active_time = None
        if revision:
            if status == 200 or self.wait_for_state(revision, "active", "retired"):
                active_time = get_time()
            self.nodes = {node: each for node, each in self.nodes.items() if node not in deletes} | puts
            if random.random() < 0.2:
                attempts += self._api.call_with_retries("POST", "/v1/changes", request)
        for attempt in (plan, *attempts):
            attempt["body"] = {name: attempt["body"].get(name) for name in ("revision", "scope", "detail")}
        self._history.write_event(
            self.name, "change", **request, valid=valid, plan=plan, attempts=attempts, active_time=active_time
        )
        if random.random() < 0.2:
            self.record_graph()
        return revision

    def require_change(
        self, puts: dict[str, Json], deletes: Iterable[str] = (), *, redirect_backlog: bool = False
    ) -> int:
        """Submits the operations under new ids until they commit, and returns the revision."""
        while not (revision := self.submit_change(puts, deletes, redirect_backlog=redirect_backlog)):
            if get_time() > self._api.retry_deadline:
                raise TimeoutError(f"No change was committed: pipeline={self.name}, nodes={list(puts)}")
            time.sleep(1)
        return revision

    def wait_for_state(self, revision: int, *states: str) -> bool:
        while get_time() < self._api.retry_deadline:
            if self._api.get_document(f"/v1/revisions/{revision}").get("state") in states:
                return True
            time.sleep(0.1)
        return False

    def record_graph(self) -> None:
        attempt = self._api.call_with_retries("GET", f"/v1/graph?pipeline={self.name}")[-1]
        if attempt["status"] == 200:
            nodes = attempt["body"]["pipelines"].get(self.name, {}).get("nodes", {})
            revision = attempt["body"]["revision"]
            self._history.write_event(self.name, "graph", start=attempt["start"], revision=revision, nodes=nodes)

    def record_dead_letters(self, nodes: Iterable[str] = ()) -> None:
        """Records dead letters as deliveries; by default those of every node that the pipeline has had."""
        for node in nodes or self._used_node_names:
            path = f"/v1/dead-letters?node={self.name}.{node}"
            page = self._api.get_document(path)
            while letters := page.get("records"):
                rows = [each["data"] | {"_id": each["id"], "_revision": each["revision"]} for each in letters]
                self._history.write_delivery(self.name, DEAD_LETTER_PREFIX + node, rows)
                page = self._api.get_document(f"{path}&after={page['next']}")

    def has_backlog(self) -> bool:
        nodes = self._api.get_document(f"/v1/status?pipeline={self.name}").get("nodes", [])
        return any(node.get("backlogRecords") or node.get("error") or not node.get("backlogComplete") for node in nodes)

    def delete_nodes(self) -> None:
        """Removes the pipeline after the run, without recording that."""
        operations = [{"op": "delete", "node": f"{self.name}.{node}"} for node in self.nodes]
        self._api.call_once("POST", "/v1/changes", {"id": f"{self.name}-cleanup", "operations": operations})
