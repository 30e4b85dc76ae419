# S14 to S16: producers and ingestors declare what was guessed

**Sequences (history-18).** A restarted producer and a delayed attempt send the same request, so `SequenceRestarts` told them apart by a 900 ms delay.
Now a sequence up to the highest inherited one gets 409 unless it has a receipt. An exemption for a producer that already has its own window would
have helped one that restarted under 0.3.0, but reopens the bug after a rename. The Java client and `send` already take a new id for each new sequence.

**Native appends (clients-90).** `send(Map)` converts values by the schema, so its requests are `AppendExact`, and a mismatch converts the caller's
values again. The answer carries the partition's schema. Fetching the layout instead would retry in a loop while the control plane and the partition
disagree. New frame types keep programs of version 1 working. The cost: a batch of one row now also waits for its answer, as larger ones did.

**`send` (clients-20).** The 2 s wait and the one-hour rule are deleted. What [remains](clients-20-unfinished-last-line.md) needs `--growing`.

**Ingestor options (clients-11).** They are part of the barrier's logic, and a partition refuses a request that was decoded under others. A cached route alone would
have used old options after a change was active. Receipts store them too: a retry is decoded again to find its shares, which can fail under new options.
`send` stores them in its checkpoint beside the schema. Adding them to the content hash would have sent whole files again after an edit.
A declared `timeFormat` would have refused the RFC 3339 text that the clients write for typed times, and line protocol's timestamps, so both are exempt.

**Intervals (clients-6).** Every time without seconds before a minus needs `timeFormat`. One deviation from the rule: it is accepted if `timeZone` has that
offset, since both readings are then one instant. A stored lookup table that fails this check is read without it.

**Arrays (`nested-array`).** `ignoreUnknown` discarded the third element of an array whose first two had fields. That is now an error, and `recordsPath` or
`ignoreElements` settles it. `schema infer` used `ignoreUnknown` for empty and long arrays, and now keeps them as text. `recordsPath` reads the parent once;
splicing each element into the parent's text would cost their product.
