"""Which part of the fault model applied during an interval."""

from collections import defaultdict
from enum import Enum
from typing import Generic, TypeVar

from history import Events

T = TypeVar("T")

SLOTS_PER_SECOND = 10
# A fault begins up to one probe interval before it is seen.
DETECTION_SECONDS = 0.5
# After a fault, backlogs drain and primaries return.
RECOVERY_SECONDS = 2.5


class Condition(Enum):
    HEALTHY = "no fault"
    ONE_ZONE = "a fault in one server or zone"
    UNBOUNDED = "faults in several zones"


class IntervalIndex(Generic[T]):
    def __init__(self) -> None:
        self._slots: defaultdict[int, set[T]] = defaultdict(set)

    def add_interval(self, start: float, end: float, value: T) -> None:
        for slot in _list_slots(start, end):
            self._slots[slot].add(value)

    def find_values(self, start: float, end: float) -> set[T]:
        """Returns the values of the intervals that overlap the given one."""
        return {value for slot in _list_slots(start, end) for value in self._slots.get(slot, ())}


class Faults:
    def __init__(self, cluster_events: Events) -> None:
        zones = {server["name"]: server.get("zone", server["name"]) for server in cluster_events["setup"][0]["servers"]}
        self._faulted_zones: IntervalIndex[str | None] = IntervalIndex()
        self._checker_delays: IntervalIndex[bool] = IntervalIndex()
        for fault in cluster_events["fault"]:
            for zone in [zones[name] for name in fault["servers"]] or [None]:
                self._faulted_zones.add_interval(
                    fault["start"] - DETECTION_SECONDS, fault["time"] + RECOVERY_SECONDS, zone
                )
        for delay in cluster_events["checker_delay"]:
            self._checker_delays.add_interval(delay["start"], delay["time"], True)

    def get_condition(self, start: float, end: float) -> Condition:
        zones = self._faulted_zones.find_values(start, end)
        if len(zones - {None}) > 1:
            return Condition.UNBOUNDED
        return Condition.ONE_ZONE if zones else Condition.HEALTHY

    def was_checker_delayed(self, start: float, end: float) -> bool:
        return bool(self._checker_delays.find_values(start, end))


def _list_slots(start: float, end: float) -> range:
    return range(int(start * SLOTS_PER_SECOND), int(end * SLOTS_PER_SECOND) + 1)
