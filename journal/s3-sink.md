# The S3 sink: who decides when an object is written

## Problem

The engine assumed that a sink acknowledges within a second. After 1 s without an acknowledgement `SinkWindows` calls it stalled and
gives it 256 KiB. A segment retires, and a successor's gate opens, only after its last acknowledgement. The status calls a backlog of 10 s
"lagging". A sink that waits 5 minutes on purpose breaks all of these, and fills a small `maxBacklog`.

## Options

These were compared by reading the code, except where a number is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the timer lives | In the engine (`RollBuffers`), which knows segment ends, pauses and log limits, and runs in the simulator. The connector only has `flush`. | In the connector: it would need a signal for each of those anyway. |
| What is held | The columnar batches. Rows of a cancelled or expired lease can be left out until each attempt. | Encoded pages, which would give larger objects for the same memory, but one lost lease would discard every partition's rows. A spool file has the same fault. |
| Upload | One `PutObject` of at most 192 MiB. | Multipart: a killed server leaves parts that cost money until a lifecycle rule deletes them. |
| Names | Time and a random UUID. | The first record's id: a successor with other boundaries would overwrite an object with fewer records. |
| Client | The SDK's signer on the JDK's HTTP client, under 1 MB. It has no credential chain, so it cannot ask a metadata address. | The SDK's S3 client, about 8 MB more. It remains in the tests, as an independent reader and as the baseline. |
| Parquet | parquet-java's `ParquetFileWriter` and column store with zstd-jni, which load no Hadoop class. | `ParquetWriter`, whose codec factory imports Hadoop. |
| Emitters that share a prefix | No order between them, as for native sinks. | `OrderedSender`: each alternation of a key between two emitters would need a roll. |
| The backlog's age | The cursor tells its log the delay (`DeclareDelay`), so status, console, metrics and alerts agree. | Subtracting in each reader: the metric is computed on the log's server, which does not know the sink. |

## Wrong guesses

- I first wrote bisection for rows that a format cannot encode. No encoder fails on a row, so it was deleted.
- The shared request budget gives a pipeline a quarter of the free space minus what it holds. Two emitters that roll at the same moment would
  have left the second with objects of 32 KiB, so objects have their own pool.
- SeaweedFS 4.18 answers 400 to the SDK's default upload (chunked, with a trailing checksum) of a large object, and accepts a small one.

## Rate

`ConnectorBenchmark#measureS3`, as the ratio to the bare libraries in three alternating rounds:

| Version | Parquet | JSON |
| --- | --- | --- |
| Encode, then upload, then the next roll | 1.08, 1.19, 1.01 | 0.73, 0.81, 0.70 |
| Encode the next roll and compute its MD5 during the upload | 0.96, 1.03, 1.12 | 1.00, 0.94, 0.99 |

The sink sends `Content-MD5`, which buckets with Object Lock need and the baseline omits. JSON objects are about ten times as large, so
that was the suspected cost; I did not profile it. Parquet did not gain beyond the noise. An upload still starts only after the previous roll is complete, which keeps the order.

## Cost

The server archive grew from 89.4 to 99.7 MB. `validate` took 838 and 609 ms before, and 788 and 603 ms after (medians of nine alternating
runs, twice, on a busy machine).

With 32 partitions on three servers of 1 GiB, 6 million readings gave objects of 5.2 MB for the main day. A replay of them gave over 1,000 small objects,
because it delivers 1 MiB at a time.
