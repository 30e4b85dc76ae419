# ingress-12: a lookup's `validFrom` lost its time of day, or took other columns

**Found by** an independent test of the clients and formats.

**Symptom.** With `Date` and `Time` columns and a second timestamp field, a switch at 14:00 applied from midnight. A `validFrom` that named no column was accepted.

**Cause.** CSV joins the two columns for a schema's only timestamp, whatever its name, and a lookup ignores unknown columns.

**Fix.** A lookup joins them whenever `validFrom` names one of the two, and a plan refuses a `validFrom` without a column.

**Test.** `LookupByTimeTest.joinsDateAndTimeOnlyIfValidFromNamesOneOfThem`.

**Cost.** A stored junction of that shape gives its backlog the corrected values.
