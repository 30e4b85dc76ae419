# operator-57: a forced replacement of an ingestor keeps no receipts

Found by an independent test of the operator's tools. It is open.

**Symptom.** After `admin force-activation`, a retry got a second id and was counted twice.

**Cause.** The command starts the new partitions while the only copies of the receipts are on stopped servers.

**No fix was tried.** Until those return, a retry is indistinguishable from a new request. Copying the receipts afterwards
would help only later retries. The command now says so in its question.
