# The cost of record formats

JSON is decoded and encoded once per record. Five times the best peer leaves about 1,150 ns of CPU per record for
everything, and Jackson alone would take most of that. The goal was well under 100 ns in each direction.

Method: a single-threaded loop over 64 batches of 1,000 six-field readings (108 bytes of JSON, skewed keys, 10% nulls,
10% negative values), 2 s per case, with the first half discarded. Java 25 on a shared 2.8 GHz AMD EPYC. Other load
changed one build's result by up to a factor of two, so the table has the best pass and the median of one run.

| ns per record | Decode, best / median | Encode, best / median |
| --- | --- | --- |
| `json` | 107 / 147 | 66 / 72 |
| Jackson streaming, without parsing timestamps | 294 / 348 | 781 / 807, with `Instant.toString` and `_id` strings |
| fastjson2 to and from objects, without `_id` | 206 / 245 | 304 / 333 |
| `BatchCodec` | 12 / 17 | 11 / 20 |
| `csv` | 276 / 288 | 91 / 97 |

Encoding meets the goal. Decoding does not. A batch of one record costs 244 ns to decode and 374 ns to encode at
best; encoding it took 803 ns before the text around `_id` was cached.

## Decoding

The fast path learns the bytes between values and compares them as two words. It reports no errors: it abandons the object
to Jackson, and a differential test on mutated input (200,000 cases once, 20,000 in every build) compares both outcomes.

- Alone, a double takes 11 ns, an int 5 ns and a timestamp 8 ns. The rest is strings, names and dispatch.
- A single-word path for short decimals took a double from 10.8 to 9.7 ns and changed the total by less than the noise. It
  was dropped.
- `-XX:InlineSmallCode=9000` had no consistent effect.
- The first figure was 347 ns, against 220 ns in the next run with a pre-touched heap. Load differed too.
- Not tried: finding object boundaries first and then parsing column by column, which is what helped the encoder.

## Encoding

The first encoder looped over the fields of each row. Two changes were made together, and three alternating runs gave
156, 183 and 171 ns before, and 111, 93 and 82 ns after:

- Digit tables and a cached minute replaced multiplications. Measured alone: a double 16.2 to 7.7 ns, an int 6.0 to 3.4 ns,
  a timestamp 19.6 to 5.0 ns.
- Rows get oversized slots, each column is appended in a loop of its own, and the gaps are closed at the end. This was
  not measured alone.

The random round-trip test found one bug in it: the cached start of the earliest minute overflows, and then matched
`Long.MAX_VALUE`.

## Binary

On small machines bytes cost more than cycles, and each byte is sent and synced three times. Packing against a base, with
decimal doubles as integers and timestamps in their coarsest unit, takes a reading from 46 to 18 bytes.

## Avro

The format is read and written directly rather than through the Avro library. Flat records need little code, values go
straight to columns, every length is checked against the input, and the Java client gains no dependency. The library is the
oracle in the tests. The price is no snappy or zstandard codec and no nested types.

## Decoding and encoding between sleeps

A server's threads sleep between batches, and that changes the costs. With the readings of `single`, 2,000 at a time, JSON
encoding took 88 ns a row in a tight loop and 139 ns with 4 ms of sleep between batches; decoding took 149 and 158 ns. The
shared machine's speed drifted by half between runs, so each gain below is the mean of three runs, relative to unchanged
stages of the same run.

| Change | Gain | Kept |
| --- | --- | --- |
| Short integers, decimals and fractions of a second parsed in one word, without a branch on the sign | 8% of decoding | Yes |
| Decoding one field of 128 objects at a time (commit `96d8ef2`) | A further 16% of decoding, about 1% of a server | No: a second decoder, only for objects of one shape |
| Rounding a double by adding 2^52 | About 5% of encoding | Yes |
| Copying each 64 rows to the socket's buffer, instead of the whole body at the end | 13% of encoding with sleeps | Yes |

The guess that the decoder waits for its chain of positions was mostly wrong: it is limited by its instruction count.
