# connectors-42: `dead-letters replay` delivered a loss report as a record

**Found.** An independent test of the connectors, with a schema whose only required field was `location`.

**Cause.** The replay decoded a source's description of a message as if it were the record.

**Fix.** Such a letter of an ingestor counts as a failure.

**Test.** `LetterReplayTest` checks the distinction.

**Cost.** None is known, and none was measured.
