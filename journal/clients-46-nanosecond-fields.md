# clients-46: a timestamp field of 1970 became 2027 despite `precision=ns`

**Found by** an independent test of the fix of clients-31.

**How it showed.** `readAt=1800000000000i` was read as milliseconds. Release 0.2.0 read it correctly.

**Cause.** A field's magnitude always took precedence over `precision`.

**Fix.** Under `precision=ns`, a whole second in nanoseconds is that, and any other recent time in milliseconds or microseconds is refused.
Recent seconds are still inferred. Without `precision` the misreading remains, as clients-11.

**Cost.** Millisecond and microsecond fields under `precision=ns` need `epochUnit`. Those that end in nine zeros are nanoseconds, as in 0.2.0.

**Test.** `AmbiguousInputTest.decodesTheIntendedValues` and `namesTheCause`.
