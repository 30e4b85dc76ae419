# native-sink: `onReject: deadLetter` was accepted for a native sink and had no effect

**Found.** A review of the fixes in commit 433bfb6. One invalid record held back the emitter for good.

**Cause.** Every Failure of a native sink was retried.

**Fix.** The status INVALID_RECORDS starts the bisection that the HTTP sink uses, now in `Bisector`. A Java handler sends it
with `RecordsRejectedException`.

**Cost.** After any failure, the first delivery is sent alone, since a reset could discard the sink's answer.

**Test.** `NativeSinkTest.isolatesRejectedRecordsAmongPipelinedDeliveries` and `retriesARejectedRecordByDefaultAndNamesIt`.
