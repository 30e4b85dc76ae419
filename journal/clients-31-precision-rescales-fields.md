# clients-31: `precision` rescaled timestamp fields

**Found by** an independent test of the formats.

**How it showed.** With `precision=ns`, which clients add by themselves, a field of epoch seconds arrived as 1970.

**Cause.** `precision` and `epochUnit` were one option.

**Fix.** In line protocol, `precision` is the unit of the line's timestamp. It applies to a field only if the field has no other unit, so that a small
value such as 0 keeps its result. Both options may be set.

**Cost.** A field in the unit of `precision` that looks like a recent time in another unit needs `epochUnit`.

**Test.** `AmbiguousInputTest.decodesTheIntendedValues`.
