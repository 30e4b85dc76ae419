# The code that uses Ratis, S3 and the schema registry, read against their sources

**Problem.** The tests of these three use one implementation each, or a stub, so they show only what that one does.

**Method.** The sources were those of Apache Ratis and of Confluent's registry with its serializers, from their main branches of December 2026 and, for the appender and the updater of Ratis, from 3.3.1.
For S3, the error codes and multipart rules come from general knowledge of its API, and were not run against AWS. RocksDB is no longer used.

## Schema registry

| Confluent's behavior | Ours was | Effect | Now |
| --- | --- | --- | --- |
| A serializer registers a generated class with each map as a nested message that has `option map_entry = true` | All options ignored | **Wrong answer.** The map was an array, so a field such as `tags_site` was null | The option is read |
| Ids are unique only within a context, which a deserializer selects with `?subject=` | No subject | **Wrong answer** if the default context has another schema under that id | `TOPIC-value` or `TOPIC-key`, and no subject after 403 or 404 |
| A reference without a context is in that of its parent | The default context | The same | Qualified |
| A message of the Avro type `bytes` has no length | A length was read | A dead letter, or a **wrong key** if its first byte equalled a length. A test had framed it as we read it | No length |
| An encoding rule, such as `ENCRYPT_PAYLOAD`, transforms the message | Ignored | Ciphertext was parsed | A dead letter that names the rule |
| Serializers do not register 29 known imports | 12 were known | Dead letters for `google.type.DayOfWeek` and others | Descriptors from `proto-google-common-protos` |
| The indexes of a file with only `import public` refer to the imported file | The empty file | Dead letters | The imported file |

The same reading found two faults of our own: unsigned keys of a Protobuf map were negative, and the index of an Avro array restarted in each block.

Neither endpoint that we call is paged. Only the code 40403 blames a message, so 429, 5xx and a missing reference delay the source, as intended.

## S3

The sink needed no change. It repeats one PUT with its key and bytes after any failure, stays far below 5 GB, and lists only one key to check the bucket.

| S3's behavior | A backup did | Now |
| --- | --- | --- |
| Some requests get 500 or 503 | Started the whole upload again, six times at most, so a large one might never finish | Repeats that request, five attempts |
| `RequestTimeout`, `IncompleteBody` and `BadDigest` are 400, a conflict is 409, and compatible stores send 429 | Gave up at every 4xx | Repeats these |
| The completion can fail with status 200 | Noticed it, and uploaded everything again | Repeats the completion |
| Parts are stored until an abort | Did not abort after a stall | Aborts, for at most 10 s. A killed command needs a lifecycle rule |
| A PUT with an empty `uploadId` may be taken for the object | Sent it, if the first answer had no id | Refuses |

Not changed: a failed download starts from the first byte, and a completion that takes over 150 s counts as a stall.

## Ratis

No new fault was found. [Consensus](consensus.md) has the earlier ones.

| Limit or error | Why it is safe |
| --- | --- |
| An entry has at most 4 MB, and the write buffer 8 MB | Commands travel in chunks of 1 MiB |
| Beyond 65,536 pending writes or 256 MB, a write is refused while later ones can succeed | A command applies only with all its chunks in order, and a decision only after the one that it names as its base |
| The retry cache expires after 1 s | No proposal is repeated through Ratis |
| An exception in the applying thread closes the Ratis server | The role poll sees that within 50 ms and stops the process |
| An `IOException` of `takeSnapshot` is only logged | The log is then not purged, and the snapshot is tried again |
| A pause above 60 s closes the server | The threshold is ten years |
| The retry policy of up to 5 s applies only to the gRPC appender | Ours is the default one, which retries every 50 ms |
