package dev.penstock.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.operator.step.JunctionCompiler;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LookupByTimeTest {
  private static final String TOPOLOGY =
      """
      meter,since,feeder
      a,1970-01-01T00:00:20Z,third
      b,1970-01-01T00:00:10Z,only
      a,,first
      a,1970-01-01T00:00:10Z,second
      """;

  @ParameterizedTest
  @CsvSource({
    "a,-5,first",
    "a,9,first",
    "a,10,second",
    "a,19,second",
    "a,99,third",
    "b,9,null",
    "b,10,only",
    "c,10,null"
  })
  void selectsTheNewestValidRow(String meter, long timeSeconds, String expectedFeeder) {
    JunctionFixture fixture = createFixture(TOPOLOGY, "asOf: 'time', validFrom: 'since'");
    assertThat(
            fixture.processRows(
                List.of(JunctionFixture.createReading(meter, timeSeconds, 0)), "feeder"))
        .containsExactly("1-0 default " + expectedFeeder);
  }

  @Test
  void appliesOnMissingToANullTime() {
    JunctionFixture fixture =
        createFixture(
            TOPOLOGY, "asOf: 'value > 0 ? time : null', validFrom: 'since', onMissing: 'fail'");
    assertThat(fixture.processRows(List.of(JunctionFixture.createReading("a", 10, 0)))).isEmpty();
    assertThat(fixture.failures.getFirst().error())
        .endsWith("no row for the key at the time 'asOf'");
  }

  @Test
  void refusesInvalidDefinitionsAndTables() {
    assertThatThrownBy(() -> createFixture(TOPOLOGY, "validFrom: 'since'"))
        .hasMessageContaining("needs both 'asOf'");
    assertThatThrownBy(() -> createFixture(TOPOLOGY, "asOf: 'value', validFrom: 'since'"))
        .hasMessageContaining("timestamp");
    assertThatThrownBy(() -> createFixture(TOPOLOGY, "asOf: 'time', validFrom: 'feeder'"))
        .hasMessageContaining("'feeder' has type string");
    assertThatThrownBy(() -> createFixture(TOPOLOGY, "asOf: 'time', validFrom: 'start'"))
        .hasMessageContaining("no column 'start'");
    assertThatThrownBy(
            () -> createFixture(TOPOLOGY + "a,,other\n", "asOf: 'time', validFrom: 'since'"))
        .hasMessageContaining(
            "The key 'a' has the same time in data rows 3 and 5 of column 'since'");
  }

  @Test
  void joinsDateAndTimeOnlyIfValidFromNamesOneOfThem() {
    String table =
        "meter,Date,Time,feeder,built\na,1969-01-01,00:00,old,2000-01-01\na,1970-01-01,00:01,new,2000-01-01\n";
    String properties = "asOf: 'time', options: {timeZone: 'UTC'}, validFrom: ";
    JunctionFixture fixture = createFixture(table, ", built: 'timestamp'", properties + "'Date'");
    assertThat(fixture.processRows(List.of(JunctionFixture.createReading("a", 30, 0)), "feeder"))
        .containsExactly("1-0 default old");
    assertThatThrownBy(() -> createFixture(table, properties + "'since'"))
        .hasMessageContaining("no column 'since'");
  }

  private static JunctionFixture createFixture(String table, String properties) {
    return createFixture(table, "", properties);
  }

  private static JunctionFixture createFixture(
      String table, String otherFields, String properties) {
    JunctionFixture fixture = new JunctionFixture("{}");
    fixture.junction =
        new JunctionCompiler(_ -> table.getBytes(StandardCharsets.UTF_8))
            .compileForPlan(
                JunctionFixture.parseJson(
                    "{steps: [{lookup: {table: 'sha256:%064d', key: 'meter', fields: {feeder: 'string'%s}, %s}}]}"
                        .formatted(0, otherFields, properties)),
                JunctionFixture.SCHEMA);
    return fixture;
  }
}
