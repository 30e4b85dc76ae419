# Ids of corrected windows

## Problem

A window's id names its first record. A bad filter that dropped or added that record gave the correction another id, so a sink that replaces by `_id` kept both (`replay-1`:
14 ids for 7 windows). A `resample` had the same fault, and worse: the correction of one interval took the delivered id of another.

## Options

| Option | Outcome |
| --- | --- |
| Derive the id from key and interval | Not built. `_id` must start with an id that a source was given, and delivered windows would still have the old ones. |
| Read the delivered ids from the junction's log | Not built. `retention` covers only ingestors, and a later step can drop `windowStart`. |
| Evaluate each record under its own revision too, and match by junction, key, start, version and split | Chosen. It evaluates the path up to the last window twice. |

- `FormerGraphs` plans each former version against its predecessor. Planned alone, a version has another window encoding, and cannot continue windows that the live one kept.
- The second evaluation has its own readers. Lockstep is not enough: a filter that drops records also delays the emission. It reads ahead only after a miss, by at most the steps' horizon.
- Ids are replaced at the emitter, not in the junction, so the selection of the range sees both ids.
- A window without a delivered counterpart keeps its id, unless the live graph gave that id to another interval (a bad change of the time field). It then gets `/r`.

## Wrong guess

The second evaluation was assumed to be enough. Behind a keyed relay or several ingestors, the first record depends on an arrival order that no retained log has. Such a window now
takes its id from its lowest partition, whatever arrives first. The id of an open window is not visible, so no delivered id changes. The fields are still those of the first arrival.

Not covered: equal event times of two ingestors in a `sort` before the window, where the live order decides.

## Versions

Sinks keep the highest `version`, and a replay can compute fewer or more versions than the live graph did: 3 of 13 intervals stayed wrong.

| Option | Outcome |
| --- | --- |
| Let a replay ignore `version` in PostgreSQL | Not built. It repairs one sink type, and can undo a later live correction. |
| Send every replayed version under the highest live number | Not built. A replay without any bad change would show old values until it ends. |
| Count both sides' versions in a first pass, and give only the last one the live number | Chosen. A path with `correctFor` is evaluated four times, and only intervals with several versions are stored. |

## Refusals

An independent test found eight further wrong answers, all with `exact: true`. `ExactnessCheck` now lists what is modeled, and everything else needs `allowPartial`.
Comparing the second evaluation with the live outputs would be a proof, but a junction's log is not retained. Two refusals have a known fix that is not built:
installing the state of windows (since built otherwise: `replays-in-the-simulator.md`), and naming a window after the log in which it opened.

Making replayed windows wait for several partitions, as live ones do, at first made them wait for the partitions from before an edit of `partitions` too: 0 of 64 outputs.
`LayoutLineage` ends that wait. The cost of the second evaluation has not been measured.
