# public-15: JSON with a terminating NUL byte became a dead letter

**Found by** an independent test with payloads as firmware publishes them over MQTT: a C string, including its terminator.

**Cause.** `JsonDecoder` allowed only whitespace after the last value.

**Fix.** It accepts one NUL as the last byte, after a complete object or array. Any other NUL stays an error, because a logger's power loss leaves them in place of records.

**Test.** `JsonFormatTest.acceptsOnlyATerminatingNul`.

**Cost.** None; the check is not on the path of an object.

**Why no generator reached it.** The mutation test compares two decoders with each other, and both refused it.
