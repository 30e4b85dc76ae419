# ingress-7: an inferred `decimal` multiplied values by 1,000

**Found by** an independent test of the clients and formats.

**Symptom.** After inference from a file with decimal commas, 4.216 in an RFC 4180 file arrived as 4216.

**Cause.** `schema infer` declared the sample's separator for all inputs, which makes the other one digit grouping. The same held for an inferred point.

**Fix.** `decimal` appears only in the printed `send` command. For stored graphs, an unquoted number with two readings between commas is refused if only the ingestor says `comma`.

**Test.** `OptionMergeTest.declaresNoDecimalSeparatorFromASample` and `refusesADeclaredDecimalCommaForAPointBetweenCommas`.
