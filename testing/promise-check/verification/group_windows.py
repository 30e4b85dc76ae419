"""Windows behind a keyed relay. Their parts depend on timing, but must sum to the whole (P1, P4, P5)."""

from collections import defaultdict

from history import Json
from verification.report import Report

WindowKey = tuple[int, str]  # The relay's key, which is the field g, and windowStart.

GROUP_WINDOW_DESTINATION = "http:group-windows"


def check_group_windows(values: dict[WindowKey, list[int]], deliveries: list[Json], report: Report) -> None:
    """values has the field v of each window's records."""
    rows_by_id: dict[str, Json] = {}
    for row in (row for delivery in deliveries for row in delivery["rows"]):
        if (first_copy := rows_by_id.setdefault(row["_id"], row)) != row:
            report.add_violation("P4", "Two copies of an output differ", row=row, first_copy=first_copy)
    parts: defaultdict[WindowKey, list[Json]] = defaultdict(list)
    for row in rows_by_id.values():
        parts[row["g"], row["windowStart"]].append(row)
    for key in sorted(values.keys() | parts.keys()):
        report.add_count("windows behind a keyed relay")
        expected = len(values.get(key, [])), sum(values.get(key, []))
        actual = sum(row["recordCount"] for row in parts[key]), sum(row["total"] for row in parts[key])
        details = {"window": key, "ids": [row["_id"] for row in parts[key]]}
        if actual != expected:
            problem = "The parts of a window do not sum to the whole"
            report.add_violation("P5", problem, **details, count_and_total=actual, expected=expected)
        punctual_parts = [row for row in parts[key] if "/late" not in row["_id"]]
        if len(punctual_parts) > 1 and not all(row["partial"] for row in punctual_parts):
            report.add_violation("P5", "A part of a split window is not marked as partial", **details)
