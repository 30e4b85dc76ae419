# repair-23: the preview misses a removed field

An independent test of the repairs removed a field that every source still sent. `apply` needed no `--force`, and the ingestor then refused each
record.

**Cause.** The preview decoded its sample again only if the stored records did not fit the new schema, and a projection fits. It also ignored the
options of the ingestor.

**Fix.** `SampleDecoder` decodes the sample again if a field is removed or a relevant option differs, with the new `ignoreUnknown`, columns and
constants. It leaves out a removed field that was null or constant. Options for the spelling of values are not applied, because the log does not
retain the input.

**Test.** `SchemaPreviewTest`.

**Cost.** An ingestor whose sources set `ignoreUnknown` in each request now needs `--force` for such an edit.

**Why no generator reached it.** No generator runs the preview.
