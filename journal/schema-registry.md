# Avro and Protobuf with a schema registry

**Problem.** Registry-framed messages became dead letters, and so did messages with the meter only in their key.

| Decision | Rejected |
| --- | --- |
| A message is transcoded to JSON text, so paths, `recordsPath` and options have one implementation. Runs of messages are decoded in parallel, as JSON is. | Decoding straight into columns saves the text, but repeats those rules for two more encodings. It was not built. |
| Square Wire parses `.proto` text, and protobuf-java builds the descriptors and decodes. | Asking for `?format=serialized`: Apicurio 2.3.1 ignores it. |
| Only the error code 40403 makes a message a dead letter. Every other failure delays the source. | Any 404: a wrong path would turn a whole topic into dead letters. Always waiting: one corrupt id would stop the source. |
| Unknown fields are discarded with a warning, unless `ignoreUnknown` is declared. | The default of other formats: each compatible version would turn the topic into dead letters. |
| The payload is decoded with `keyField` optional, and keys fill its nulls. | A decoder with a constant for each key, as for MQTT topics: its cache holds 1,024. |

**Tests.** `ExistingFeedsTest` runs Apicurio Registry 2.3.1 through its Confluent-compatible API. Authentication is tested only against a stub
(`RegistryDecodingTest`). Confluent's registry and serializers were not available, so the tests frame their messages themselves.

**Profile** (Avro, on a loaded machine). The pool that transcodes and decodes had 123 samples, the consumer's thread 100, and the session's thread 91. So the two
serial threads bound the rate, and the JSON text does not. Skipping a map lookup for each message and sizing a run's buffer once, measured together, moved
Avro from 0.69-0.94 to 0.79-1.04 of the bare client, and JSON from 1.96-3.02 to 1.44-1.66. The runs were 18 minutes apart under different load, so they
show no gain. [Performance](../docs/performance.md#kafka-formats) has the current figures.
