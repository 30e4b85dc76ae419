# operator-75: a discard behind a `sort` or `window` drops other records than it counts

An independent test of the repairs paused a `sort` that held 3 records while 4 more waited. After an edit, "Discard 4 record(s)?" dropped 7. With `--all`, the 4 were delivered,
because the sort released them after the discarded position.

It is open. A held record joins the emitter's backlog only when it is released, which depends on later records, so no count can be exact for `--all`.
Counting the held records of an ended range needs a scan of the junction's state, which was not tried. The question now names the uncertainty.

Expected failure: `ConfirmedCommandTest.countsTheRecordsThatASortWillReleaseIntoAnEndedRange`.

## Release 0.4.0

That test passes: an ended range counts what a `sort` holds. Behind a `window`, the count has `complete: false` until the stream's oldest held
revision has passed the range, and is exact from then on (`reportsALowerBoundUntilTheSplitWindowsAreEmitted`). The open windows are not added: they are
counted by their opening revision, and after `keepWindows` that is not the range into which they are emitted.

Adding the open windows was considered again, and not built. A step after the `window` can drop them, so the sum would no longer be a lower bound. Records that wait before the barrier
also open an unknown number of further ones. An exact count has to evaluate a copy of the junction's state.
