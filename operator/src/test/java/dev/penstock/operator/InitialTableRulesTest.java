package dev.penstock.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.operator.expression.ExpressionVersion;
import dev.penstock.operator.step.JunctionCompiler;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** A junction that release 0.2.0 has planned keeps reading its table as that release did. */
class InitialTableRulesTest {
  private static final String OFFSET_TABLE = "meter,since\nm1,2026-01-01 00:00-05:00\n";

  static Stream<Arguments> listTables() {
    return Stream.of(
        Arguments.of(
            OFFSET_TABLE, "fields: {since: 'timestamp'}", parseNanos("2026-01-01T05:00:00Z")),
        Arguments.of(
            "meter,since\nm1,2026-01-01 00:00 EST\n",
            "fields: {since: 'timestamp'}, options: {timeFormat: 'yyyy-MM-dd HH:mm[ z]', timeZone: 'UTC'}",
            parseNanos("2026-01-01T00:00:00Z")),
        Arguments.of("meter,Limit A+\nm1,5\n", "fields: {'limit-a-': 'int?'}", 5L),
        Arguments.of("meter,Cafe\u0301\nm1,5\n", "fields: {cafe: 'int?'}", 5L),
        Arguments.of("meter,Caf\uFFFD\nm1,5\n", "fields: {'caf\u00e9': 'int?'}", null),
        Arguments.of("note,meter,rate\n\0a,m1,5\n", "fields: {rate: 'int'}", 5L));
  }

  @ParameterizedTest
  @MethodSource("listTables")
  void readsTheValueOfTheEarlierRelease(String table, String properties, @Nullable Long expected) {
    Junction junction =
        createCompiler(table)
            .compile(defineLookup(properties, ExpressionVersion.INITIAL), JunctionFixture.SCHEMA);
    Batch batch =
        Batch.fromRows(JunctionFixture.SCHEMA, List.of(JunctionFixture.createReading("m1", 0, 0)));
    Records input = Records.of(new Origin(1, 0, 1, 0), batch, batch.columns().getFirst());

    Batch output = junction.process(input, null).records().batch();

    assertThat(output.getValue(0, JunctionFixture.SCHEMA.size())).isEqualTo(expected);
  }

  @Test
  void refusesToPlanAnAmbiguousTableButRunsAStoredOne() {
    JunctionCompiler compiler = createCompiler(OFFSET_TABLE);
    String properties = "fields: {since: 'timestamp'}";
    compiler.compile(defineLookup(properties, ExpressionVersion.INITIAL), JunctionFixture.SCHEMA);
    JsonNode definition = defineLookup(properties, ExpressionVersion.UPGRADED);

    assertThat(
            compiler.compile(definition, JunctionFixture.SCHEMA).getOutputSchema().indexOf("since"))
        .isPositive();
    assertThatThrownBy(() -> compiler.compileForPlan(definition, JunctionFixture.SCHEMA))
        .hasMessageContaining("may be the end of an interval");
  }

  @Test
  void runsAStoredTableWhoseDateOrderContradictsItsTimeFormat() {
    JunctionCompiler compiler = createCompiler("meter,since\nm1,01022026\n");
    JsonNode definition =
        defineLookup(
            "fields: {since: 'timestamp'}, options: {timeZone: 'UTC', timeFormat: 'ddMMyyyy', dateOrder: 'mdy'}",
            ExpressionVersion.NULL_AWARE);

    assertThat(
            compiler.compile(definition, JunctionFixture.SCHEMA).getOutputSchema().indexOf("since"))
        .isPositive();
    assertThatThrownBy(() -> compiler.compileForPlan(definition, JunctionFixture.SCHEMA))
        .hasMessageContaining("contradicts");
  }

  private static JunctionCompiler createCompiler(String table) {
    return new JunctionCompiler(_ -> table.getBytes(StandardCharsets.UTF_8));
  }

  private static JsonNode defineLookup(String properties, int version) {
    return JunctionFixture.parseJson(
        "{expressionVersion: %d, steps: [{lookup: {table: 'sha256:%064d', key: 'meter', %s}}]}"
            .formatted(version, 0, properties));
  }

  private static long parseNanos(String time) {
    return TimeUnit.SECONDS.toNanos(Instant.parse(time).getEpochSecond());
  }
}
