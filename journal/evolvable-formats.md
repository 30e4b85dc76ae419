# Evolvable formats: Protocol Buffers schemas over the existing records

## Problem

`RecordCodec` wrote a record's components in order, and tagged variants with a hash of their name. No record could gain a
field or be renamed, the control snapshot was already at its third version, and every upgrade stopped the cluster.

## Options

| Option | Verdict |
| --- | --- |
| Classes generated by protoc, used directly | Not built. The code matches on records and sealed interfaces throughout. |
| Generated classes, with a mapper to and from each record | Not built. A field would be written in four places, and each value would be built twice. |
| Jackson's protobuf or CBOR module | Not built. CBOR has names instead of numbers, and both bind through reflection, which the next row measures. |
| Schemas compiled by protoc, protobuf-java's streams, and method handles for the records | Built first. Small messages took 5 to 8 times as long as before. |
| The same, with a generated class that calls each record's accessors and constructor | Chosen. |

The aim had been to drop the bytecode generator. It stays, reduced to the calls that protoc would generate for its own
classes. The schema language, its checks and the encoding of values are the library's, and any protobuf tool can read the bytes.

Nested messages use the `DELIMITED` encoding of edition 2023, with a start and an end tag. A length prefix would need a
first pass to compute sizes, or a copy for each level.

## Measurements

Thread CPU time per call, the best of five runs of 200,000 calls, with the servers' compiler options. The 32-core machine had
a load average near 40. Ranges cover three alternating JVMs, and the method handles ran once. Only the large ratios mean much.

| Value | Codec | Bytes | Encode, ns | Decode, ns |
| --- | --- | --- | --- | --- |
| A frame of 8 appends of 1,000 bytes | Positional | 8,206 | 1,233–1,401 | 1,050–1,776 |
| | Method handles | 8,268 | 2,472 | 2,993 |
| | Generated | 8,268 | 1,532–1,792 | 1,475–1,800 |
| A frame of 8 acknowledgements | Positional | 118 | 269–371 | 411–489 |
| | Method handles | 148 | 1,156 | 2,378 |
| | Generated | 148 | 441–562 | 509–631 |
| 4 cursor updates | Positional | 163 | 177–280 | 388–636 |
| | Method handles | 204 | 1,309 | 2,142 |
| | Generated | 204 | 410–569 | 422–617 |

A tag costs a byte per field, and a message in a frame 20 to 100 ns more than before. Rows are not affected: they keep
their columnar layout, and are opaque bytes here. Writing through an `OutputStream` took 1.4 to 1.7 times the positional
time for the appends. One reused array per thread takes 1.1 to 1.5 times. Without the ahead-of-time cache, loading the
descriptors adds about 0.3 s to a start.

## Old data

Every positional value starts with the byte 1, which as a tag would be field number 0. So the first byte tells the encodings
apart, and no container needed a new version. The old layouts are frozen in `v1.proto`. One small decoder converts old bytes
to a message with the same numbers, so it does not depend on the Java records at all.

Two hashes were computed from encoded bytes:

- The hash of a change's operations is stored, and detects the reuse of an id. Operations that 0.1.0 could express keep
  their old hash, or a retry across the upgrade would get 409.
- The digest of the server directory would have differed between releases as soon as `ServerInfo` gained a field, and an
  older server would have restarted its session for ever. It now covers a fixed list of fields.

## Feature levels

A negotiation per connection cannot protect stored data, which another server or a downgraded one reads later. So the level
is part of the control state. Three checks refuse an unfit server, because each alone has a gap: its data directory may not
have recorded the level, the leader's refusal does not stop a control server from applying the log, and a data server
applies no log.
