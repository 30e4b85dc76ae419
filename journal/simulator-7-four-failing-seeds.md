# simulator-7: after a reprocess or a redirect, an emitter overtook another one

Seeds 201 to 3200 of the simulator at `9bd93cc8` gave four violations of P8. Seeds 773 and 940 were [simulator-6](simulator-6-discard-at-a-shared-sink.md): their
discards had committed, which the printed `isAccepted=false` hid at first.

The other two have the same cause and the same fix. In 563, a reprocess gave a partly read segment an input with all records, but the
part before the cursor had been filtered. In 3108, a redirected segment had sent its first records to the former sink.

Tests: `SharedSinkTest.holdsAnEmitterThatAReprocessHasGivenAllRecords` and `holdsAnEmitterOfAllRecordsThatHasSentSomeToItsFormerSink`.

**Cost.** The emitter waits for the others of its sink.
