# console-2: an edit reordered a schema, and the diff hid it

**Found by** an independent test of the console.

**How it showed.** A schema had the fields `"1"` and `"2"` after others. An unrelated edit in the console moved them to the front, which
reordered a CSV sink's columns. Revert and rollback in the console could not undo it.

**Cause.** Drafts and diffs pass through `JSON.parse`, and a JavaScript object lists its integer-like keys first.

**Fix.** `parseExactJson` keeps the order of keys, so requests, diffs, definitions and records all have it. Sending the draft's text unparsed
would have fixed the request and left the diff wrong.

**Cost.** One more pass over those responses.

**Test.** "keeps the order of integer-like field names…" in `confirmation.test.js`.
