# K7: a change could commit again after a million later revisions

The manual listed it as an exception to P6. The state kept fingerprints of 1,048,576 ids beyond the history, and dropped older ones.

Those now move to a Bloom filter of 8 MiB, which has no false negatives. The leader answers a matching id with 410, unless the request's
`baseRevision` shows that it is newer than every id in the filter.

After a million revisions, that costs 8 MiB in memory and about as much in each snapshot, and a few new ids are refused: by calculation
one in 2,000 after five million revisions. `ChangeHistoryTest.refusesARepetitionFromBeyondItsCapacityAlsoAfterASnapshot` shows the fix.
