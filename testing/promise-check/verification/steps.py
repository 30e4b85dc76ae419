"""The reference for junctions: their steps, their routes and their state."""

import csv
from collections import ChainMap, defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

from history import Json
from verification.expressions import evaluate_expression
from verification.windows import KeyWindows


class Row(NamedTuple):
    fields: Json
    id: str
    route: str = "default"


class MissingLookupRowError(Exception):
    pass


def parse_table(text: str) -> dict[str, Json]:
    """Returns the rows of a lookup table by their first column."""
    return {next(iter(row.values())): row for row in csv.DictReader(text.splitlines())}


class Junction:
    """One identity of a junction. Its definition varies from record to record."""

    def __init__(self, tables: dict[str, dict[str, Json]]) -> None:
        self._tables = tables
        # The first map holds the current record's writes, which a failure discards.
        self._state: ChainMap[tuple[Any, ...], Json] = ChainMap({}, {})
        self._windows: defaultdict[str, KeyWindows] = defaultdict(KeyWindows)

    def process_row(self, node: Json, row: Row) -> list[Row] | None:
        """Returns the outputs, or None if the junction fails on the row."""
        pending_state, committed_state = self._state.maps
        pending_state.clear()
        try:
            rows = self._run_steps(node, node["steps"], row)
        except (ZeroDivisionError, MissingLookupRowError):
            return None
        committed_state.update(pending_state)
        return rows

    def split_windows(self, node: Json) -> Iterator[Row]:
        """Emits all open windows. A window must be the junction's first step."""
        for windows in self._windows.values():
            for output_id, fields in windows.split_windows(node["steps"][0]["window"]):
                yield from self._run_steps(node, node["steps"][1:], Row(fields, output_id))

    def _run_steps(self, node: Json, steps: list[Json], row: Row) -> list[Row]:
        results = [(row.id, row.fields)]
        for step in steps:
            results = [result for row_id, fields in results for result in self._apply_step(step, row_id, fields)]
        rows = []
        for output_id, fields in results:
            routes = (each["name"] for each in node.get("routes", []) if evaluate_expression(each["when"], fields))
            output = {name: value for name, value in fields.items() if name != "state"}
            rows.append(Row(output, output_id, next(routes, "default")))
        return rows

    def _apply_step(self, step: Json, row_id: str, fields: Json) -> list[tuple[str, Json]]:
        """Returns the id and the fields of each output."""
        if "window" in step:
            return self._windows[fields["k"]].add_record(step["window"], row_id, fields)
        return [(row_id + suffix, output) for suffix, output in self._run_step(step, fields)]

    def _run_step(self, step: Json, fields: Json) -> list[tuple[str, Json]]:
        """Returns the id suffix and the fields of each output."""
        [(kind, argument)] = step.items()
        match kind:
            case "filter":
                return [("", fields)] if evaluate_expression(argument, fields) else []
            case "set":
                return [("", fields | {name: evaluate_expression(text, fields) for name, text in argument.items()})]
            case "state":
                initial_state = {name: variable["initial"] for name, variable in argument.items()}
                variables = fields | {"state": self._state.get((kind, fields["k"]), initial_state)}
                state = {
                    name: evaluate_expression(variable["update"], variables) for name, variable in argument.items()
                }
                self._state[kind, fields["k"]] = state
                return [("", fields | {"state": state})]
            case "deduplicate":  # "within" must exceed the length of the run.
                key = (kind, *(fields[name] for name in argument["fields"]))
                is_duplicate = key in self._state
                self._state[key] = {}
                return [] if is_duplicate else [("", fields)]
            case "explode":
                values = enumerate(evaluate_expression(argument["values"], fields))
                return [
                    (f"/{index}", fields | {argument["as"]: each, argument["index"]: index}) for index, each in values
                ]
            case "lookup":
                if table_row := self._tables[argument["table"]].get(str(evaluate_expression(argument["key"], fields))):
                    return [("", fields | {name: int(table_row[name]) for name in argument["fields"]})]
                if argument["onMissing"] == "fail":
                    raise MissingLookupRowError
                return [("", fields)] if argument["onMissing"] == "keep" else []
        raise NotImplementedError(f"Unsupported step: kind={kind}")
