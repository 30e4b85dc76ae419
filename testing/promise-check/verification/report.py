"""The findings of a verification, and their text form."""

from collections import Counter, defaultdict
from datetime import UTC, datetime
from typing import Any

SAFETY_PROMISES = ("P1", "P2", "P3", "P4", "P5", "P6", "P8", "P10", "Run")
TIMING_PROMISES = ("P7", "P9", "P11")
MAX_EXAMPLE_COUNT = 3


class Report:
    def __init__(self) -> None:
        self.pipeline = "cluster"
        self.violation_counts: Counter[tuple[str, str, str]] = Counter()
        self._examples: defaultdict[tuple[str, str, str], list[str]] = defaultdict(list)
        self._counts: Counter[str] = Counter()
        # Sample count, maximum and bound.
        self._measurements: dict[tuple[str, str], tuple[int, float, float]] = {}

    def add_violation(self, promise: str, problem: str, **details: Any) -> None:
        key = promise, problem, self.pipeline
        self.violation_counts[key] += 1
        if len(self._examples[key]) < MAX_EXAMPLE_COUNT:
            if "time" in details:
                details["time"] = datetime.fromtimestamp(details["time"], UTC).time().isoformat("milliseconds")
            self._examples[key].append(", ".join(f"{name}={value}" for name, value in details.items()))

    def add_measurement(self, promise: str, name: str, seconds: float, bound_seconds: float, **details: Any) -> None:
        count, maximum, _ = self._measurements.get((promise, name), (0, 0, 0))
        self._measurements[promise, name] = count + 1, max(maximum, seconds), bound_seconds
        if seconds > bound_seconds:
            self.add_violation(promise, f"Bound exceeded: {name}", seconds=round(seconds, 3), **details)

    def add_count(self, name: str, count: int = 1) -> None:
        self._counts[name] += count

    def count_violations(self, *promises: str) -> int:
        return sum(count for (promise, _, _), count in self.violation_counts.items() if promise in promises)

    def format_text(self) -> str:
        lines = ["Coverage", *(f"{count:>10,}  {name}" for name, count in sorted(self._counts.items()))]
        for title, promises in (("Safety", SAFETY_PROMISES), ("Time bounds", TIMING_PROMISES)):
            lines += ["", f"{title}: {'VIOLATED' if self.count_violations(*promises) else 'held'}"]
            for promise in promises:
                lines += self._format_promise(promise)
        return "\n".join(lines)

    def _format_promise(self, promise: str) -> list[str]:
        lines = [
            f"        {name}: maximum={maximum:.3f}s, bound={bound:.3f}s, sample_count={count}"
            for (each, name), (count, maximum, bound) in self._measurements.items()
            if each == promise
        ]
        verdict = "held" if lines or promise in SAFETY_PROMISES else "not measured"
        for key, count in self.violation_counts.items():
            if key[0] == promise:
                verdict = "VIOLATED"
                lines += [
                    f"        {count} x {key[1]} ({key[2]})",
                    *(f"            {each}" for each in self._examples[key]),
                ]
        return [f"  {promise:<5} {verdict}", *lines]
