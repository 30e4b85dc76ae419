# Bounding a request by its decoded size

A body's size does not bound its batch. With 1,023 optional fields, 16 KB of CSV decodes to 65 MB; constants, packed
binary columns and deflated Avro blocks expand as well. Such bodies counted as small, so they were decoded on the threads
that all pipelines share.

**An upper bound computed in advance** was rejected. It has to assume the shortest possible row, which is 2 bytes in CSV
and no bytes in the binary format, so it would send ordinary requests to a worker and add two hand-offs to them.

**Decoders stop at a limit** instead. The I/O thread tries a small limit, and a worker starts again with the full one. This
costs an addition for each value of variable length and a comparison for each row, and wastes at most one small decode.
The limit is a scoped value, because the formats create their batch builders behind interfaces that files and sinks also use.

The admission window learns the size only after it has admitted the request, so it predicts the next charges from recent
requests. It counts a quarter of the decoded size, which leaves the charge of ordinary requests as it was. A wrong
prediction is contained by the workers: one pipeline never occupies all of them.
