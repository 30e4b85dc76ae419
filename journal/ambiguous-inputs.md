# Inputs with two readings

The rule is that a value with two readings is refused, with the option that decides. These cases needed a choice.

**Compact times.** `2026030208` is an hour in 2026, and epoch seconds in 2034. Preferring the reading nearer to the clock
would make a retry or a resumed file decode differently. Refusing only the numbers that are valid dates affects no epoch
seconds before 2033 and about 1% of those from 2033 to 2036, and costs the fast path one comparison. Lengths that are no
plausible epoch number, such as 8 and 12 digits, are read as dates. `timeFormat` covers every other spelling.

**Equal local times in the repeated hour.** Two rows at 02:00 are consecutive readings of an hourly meter, or two channels
of one reading. Counting the rows per time would guess wrong whenever one channel has a gap. The shortest interval so far
decides instead, and a doubt asks for more fields in `series`.

**Inference.** A list of names that mean a duration can never be complete, so a number becomes a timestamp only under a
name that means an instant. A wrong `int` or `string` keeps the value; a wrong `timestamp` or `double` does not.

**Bytes after gzip data.** The JDK ignores them. Commons Compress refuses them, but would be a new dependency of the
client library for one check, so a subclass compares the end of the last member with the end of the source.

**A lookup field without a column** is refused only when a change is planned. Refusing it in every compilation would stop
the stored revisions that have one.

**CEL.** About 1,150 cases of the specification's conformance suite, those without protocol buffers or declared variables,
showed no further wrong value once number parsing, string order, `in`, `%`, `math.least` and `math.greatest` were replaced.
The specification does not define the text of `string(double)`, so it stays `1.0E21`: stored revisions keep their outputs.
