# K22: a message that an ingestor could not decode could not be replayed

**Found by** a test of dead letters on real processes.

**How it showed.** After the schema was corrected, the replay failed with an error about the field `location`.

**Cause.** The replay read the letter's description of the message as a record.

**Fix.** It decodes the stored payload with the source's current format, options and topic fields. The letter has one record number,
so the records of a message with several get their index as a suffix.

**Cost.** The records bypass the ingestor's log and its `identity` check, so a reading that was also published again has two ids.
A letter without its whole message, or of an ingestor that no longer has a source, fails with that cause.

**Test.** `UndecodableReplayTest`.
