# clients-16: `send` delivered an added field as null

Found by an independent test of the clients. With `ignoreUnknown`, a running `send`, or one that got a cached layout,
discarded a field that the schema had gained.

**Cause.** `send` decoded under the schema that it fetched once, and the server filled the missing column with nulls.

**Fix.** Requests carry `Penstock-Exact-Schema`, and a refusal returns the partition's schema. A stream decoder can continue from
another's position, so the refused bytes are decoded again, with the header and line numbers intact. Posting the raw text was
rejected: a CSV body has no room for the state of `repeatedHour=ordered`.

**Cost.** A refused request per schema change, and for a file another check. Servers of 0.2.0 ignore the header.

**Tests.** `SenderTest.decodesAFieldThatIsAddedDuringTheSend` and `continuesAStreamWhoseRecordsGainAnAddedField`.
