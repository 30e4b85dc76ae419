# One outcome for each request

## Problem

Five answers to a retry were wrong, and producer ids could fill the heap: 2.36 million of them delayed unrelated pipelines
by 36 s.

## A request that got 400

Its first attempt waited in a paused server, and was accepted after a schema change. That server reads the attempt only
when it resumes, so neither a timestamp nor a revision distinguishes it from a deliberate resend. Using up the sequence
would break sources that correct the body, as the protocol told them to. So the partition stores the sequence with the
content hash: that content is refused for good, and other content may use the sequence.

## A reverted deletion

The receipts were deleted with the log, and a retry was appended again under new ids.

| Option | Why not |
| --- | --- |
| Copy them into the control state | It would grow with the number of producers. |
| Copy them into a shared log | Every deletion and every creation would wait for that log, also on a full disk. |
| Keep the deleted logs | Chosen. They take part in the change that reuses the name, so the handover for replacements works unchanged. |

A partition without HTTP producers says so, and its log goes at once. Continuing the sequence, as a replacement does, would
give 409 to a source that starts again with a pipeline that was created again. So inherited receipts answer only exact
retries.

With another key or partition count, the partition of a producer's verdicts now collects the receipts of all old
partitions, with the old layout, and the entry point splits the body by that layout.

## A producer that only some partitions have forgotten

If it restarted its sequence, the verdict was new and a share looked old, so the share was lost. An idle time cannot tell
this from a stale copy without trusting two clocks. Each share now carries the log offset of its verdict, which only grows.

## The budget

Forgetting ids after 5 minutes above 100,000 bounded nothing below that rate, and silently duplicated retries above it.
Fingerprints of forgotten ids would fit perhaps ten times as many, and would then have the same problem. So ids are kept,
and a pipeline over its share gets 429 for new ones. A source that needs a new id for each request says so with
`producerExpiry`.

A pipeline's share is three times the free part of the budget, as in a switch's shared buffer. That needs no count of
pipelines: one alone gets three quarters, and some memory is always free for a small one.

## Not changed

A change id is still forgotten after a million later revisions. Ids are free text, so only an unbounded set could tell a
forgotten one from a new one.
