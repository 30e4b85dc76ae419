# io11-7: a removed emitter's backlog lost its own column

**Found by** an independent test of the connectors. It replaced an upserting emitter that had a backlog by one with other fields and `schema: public`. The backlog was skipped as older, and its column stayed null.

**Cause.** `SharedRows` marked fields only among the emitters of the current graph. The other spelling is another destination, so the new emitter did not wait for that backlog.

**Fix.** From feature level 4, a commit also marks the stored sinks of removed and moved emitters (`BacklogRowWriters`), with the fields of their unretired segments.

**Test.** `PostgresSharedRowTest.ordersAFieldOfABacklogWhoseEmitterHasLeftTheTable`.

**A regression.** A test of that fix (last13-1) showed that the backlog overwrote the newer values of two successors with one field each. A field is now marked only if every successor lacks it
(`keepsTheNewerValuesOfSuccessorsThatDivideTheFieldsOfABacklog`). Two cases stay open, without a test: a field that only an idle successor has is lost as before, and a mark stays if a successor later gains the field.

**Cost.** A change with an emitter in its scope scans the stored nodes once. A redelivery of such a backlog can restore an earlier value of a marked field until it reaches the newest record again.
