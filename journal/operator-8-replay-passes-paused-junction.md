# operator-8: a replay passed records through a paused junction

An independent test paused a junction with wrong steps and replayed the emitter behind it. All 100 held records were delivered,
with their final ids. The replay checked only the emitter's own pause, and a replay of dead letters only that of its first node.

Each step of both replays now refuses a path with a paused junction. That costs one control call per junction and step.

Test: `RepairTest.refusesAReplayThroughAPausedJunction`.
