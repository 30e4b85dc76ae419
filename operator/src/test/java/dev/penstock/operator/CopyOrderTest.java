package dev.penstock.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order of one record's copies where inputs merge. */
class CopyOrderTest {
  @ParameterizedTest
  @CsvSource({
    "/2 /3 /10;/0 /1 /9, /0 /1 /2 /3 /9 /10",
    "/1/p.a;/0/p.b /2/p.b, /0/p.b /1/p.a /2/p.b",
    "/1/0 /1/1;/0 /2, /0 /1/0 /1/1 /2",
    "/m2 /m10;/m0 /m9, /m0 /m2 /m9 /m10",
    "/w0/1 /w1/1;/w0/0 /w1/0, /w0/0 /w0/1 /w1/0 /w1/1",
    "/0/p.a /1/p.a;/0/p.b /1/p.b, /0/p.a /1/p.a /0/p.b /1/p.b",
    "/1/p.a;/0/p.b;/0/p.c /1/p.c, /0/p.b /1/p.a /0/p.c /1/p.c"
  })
  void restoresTheOrderOfCopiesThatTookDifferentPaths(String inputs, String expected) {
    Records merged =
        RecordMerger.mergeInputs(
            Arrays.stream(inputs.split(";")).map(CopyOrderTest::createCopies).toList());

    assertThat(IntStream.range(0, merged.getRowCount()).mapToObj(merged.suffixes()::getString))
        .containsExactly(expected.split(" "));
  }

  private static Records createCopies(String suffixes) {
    Batch batch =
        Batch.fromRows(JunctionFixture.SCHEMA, List.of(JunctionFixture.createReading("a", 0, 0)));
    Records record = Records.of(new Origin(1, 0, 1, 0), batch, batch.columns().getFirst());
    return RecordMerger.merge(
        Arrays.stream(suffixes.split(" "))
            .map(suffix -> RecordMerger.appendSuffix(record, suffix))
            .toList());
  }
}
