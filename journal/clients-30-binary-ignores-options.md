# clients-30: `binary` input ignored decoding options

Found by an independent test of the clients. `constant.site` left the field null.

**Cause and fix.** The decoder never read its options. `BatchConverter` applies `constant.`, `column.` and `ignoreUnknown`.

**Test.** `BatchCodecTest`.

**Cost.** None is known, and none was measured.
