# history-40: an emitter whose input was narrowed and restored overtook its sibling

An independent test of the core saw 1 2 4 5 6 3. The partition remembered that the emitter had once waited for all earlier records, but not
for which revision. It now stores the revision, and the emitter waits again when that changes.

Test: `SharedSinkTest.holdsAnEmitterWhoseInputIsNarrowedAndRestored`.

**Cost.** A partition stores one more revision, and the emitter waits again after such a change.
