package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.penstock.core.Problem;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.operator.step.JunctionCompiler;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class JunctionCompilerTest {
  @Test
  void reportsEveryProblemOnce() {
    InvalidDefinitionException error =
        catchThrowableOfType(
            InvalidDefinitionException.class,
            () ->
                JunctionFixture.compile(
                    """
                    {steps: [{filter: 'kwh'}, {set: {a: 'missing + 1', _id: 1}}, {filter: 'a > 1'}, {drop: ['nothing']}, {shuffle: 1}, 3,
                             {state: {x: {initial: 0, update: 'meter', ttl: 1}}}, {deduplicate: {fields: ['meter'], within: 5}},
                             {window: {time: 'kwh', size: '1m', aggregates: {s: {sum: 'meter'}}}}],
                     routes: [{name: 'late', when: '1 +'}]}\
                    """));
    assertThat(error.getProblems())
        .extracting(Problem::property)
        .containsExactly(
            "steps[0].filter",
            "steps[1].set.a",
            "steps[1].set._id",
            "steps[3].drop[0]",
            "steps[4].shuffle",
            "steps[5]",
            "steps[6].state.x.ttl",
            "steps[6].state.x.update",
            "steps[7].deduplicate.within",
            "steps[8].window.time",
            "steps[8].window.aggregates.s.sum",
            "routes[0].name",
            "routes[0].when");
    assertThat(error.getProblems().get(1).message()).contains("'missing'", "meter, time");
  }

  @Test
  void looksUpRowsUnderEachPolicy() {
    List<List<Object>> rows = List.of(createReading("b", 0, 0), createReading("x", 0, 0));
    String table = "meter,unused,feeder,price\na,1,f1,0.5\nb,2,f2,0.25\n";
    assertThat(createLookup(table, "keep").processRows(rows, "feeder", "price"))
        .containsExactly("1-0 default f2 0.25", "1-1 default null null");
    assertThat(createLookup(table, "drop").processRows(rows, "feeder"))
        .containsExactly("1-0 default f2");
    JunctionFixture failing = createLookup(table, "fail");
    assertThat(failing.processRows(rows)).hasSize(1);
    assertThat(failing.failures).extracting(RecordFailure::id).containsExactly("1-1");
  }

  @Test
  void refusesInvalidTables() {
    assertThatThrownBy(() -> createLookup("meter,feeder,price\na,f,1\na,g,2\n", "keep"))
        .hasMessageContaining("rows 1 and 2");
    assertThatThrownBy(() -> createLookup("meter,feeder,price\na,f,cheap\n", "keep"))
        .isInstanceOf(InvalidDefinitionException.class)
        .hasMessageContaining("cheap");
  }

  @Test
  void readsATableWithFormatOptions() {
    JunctionCompiler compiler =
        new JunctionCompiler(
            _ -> "meter;Ratio A;since\na;1,125;1970-01-01\n".getBytes(StandardCharsets.UTF_8));
    String properties =
        "fields: {ratio: 'double', since: 'timestamp'}, options: {'column.ratio': 'Ratio A', %s}";
    JunctionFixture fixture = new JunctionFixture("{}");
    fixture.junction =
        compiler.compileForPlan(
            parseLookup(properties.formatted("decimal: 'comma', timeZone: 'UTC'")),
            JunctionFixture.SCHEMA);
    assertThat(fixture.processRows(List.of(createReading("a", 0, 0)), "ratio", "since"))
        .containsExactly("1-0 default 1.125 0");
    assertThatThrownBy(() ->
            compiler.compileForPlan(
                parseLookup(properties.formatted("timeZone: 'UTC'")), JunctionFixture.SCHEMA))
        .hasMessageContainingAll("option decimal", "property 'options'");
    assertThatThrownBy(() ->
            compiler.compileForPlan(
                parseLookup(properties.formatted("zone: 'UTC'")), JunctionFixture.SCHEMA))
        .hasMessageContaining("Unknown option 'zone'");
  }

  @Test
  void refusesToPlanAnOptionalFieldWithoutAColumnButRunsAStoredOne() {
    JunctionCompiler compiler =
        new JunctionCompiler(_ -> "meter,discount_rate\na,0.15\n".getBytes(StandardCharsets.UTF_8));
    JsonNode definition = parseLookup("fields: {discount: 'double?'}");
    JunctionFixture fixture = new JunctionFixture("{}");
    fixture.junction = compiler.compile(definition, JunctionFixture.SCHEMA);
    assertThat(fixture.processRows(List.of(createReading("a", 0, 0)), "discount"))
        .containsExactly("1-0 default null");
    assertThatThrownBy(() -> compiler.compileForPlan(definition, JunctionFixture.SCHEMA))
        .hasMessageContainingAll("no column 'discount'", "discount_rate");
  }

  private static JsonNode parseLookup(String properties) {
    return JunctionFixture.parseJson(
        "{steps: [{lookup: {table: 'sha256:%s', key: 'meter', %s}}]}"
            .formatted("0".repeat(64), properties));
  }

  @Test
  void mergesRoutesByOriginRowThenListOrder() {
    Batch batch =
        Batch.fromRows(
            JunctionFixture.SCHEMA,
            List.of(createReading("a", 0, 0), createReading("b", 0, 1), createReading("c", 0, 0)));
    Records input = Records.of(new Origin(1, 0, 1, 0), batch, batch.columns().getFirst());
    Junction.Output output =
        JunctionFixture.compile("{routes: [{name: 'zero', when: 'value == 0'}]}")
            .process(input, null);
    Records merged =
        RecordMerger.merge(
            List.of(RecordMerger.appendSuffix(RecordMerger.selectRoute(output, 1), "/x"), input));
    assertThat(
            IntStream.range(0, merged.getRowCount())
                .mapToObj(
                    row -> merged.getId(row) + " " + ((BytesColumn) merged.keys()).getString(row)))
        .containsExactly("1-0/x a", "1-0 a", "1-1 b", "1-2/x c", "1-2 c");
  }

  private static JunctionFixture createLookup(String table, String onMissing) {
    JunctionFixture fixture = new JunctionFixture("{}");
    fixture.junction =
        new JunctionCompiler(_ -> table.getBytes(StandardCharsets.UTF_8))
            .compile(
                JunctionFixture.parseJson(
                    "{steps: [{lookup: {table: 'sha256:%s', key: 'meter', fields: {feeder: 'string', price: 'double'}, onMissing: '%s'}}]}"
                        .formatted("0".repeat(64), onMissing)),
                JunctionFixture.SCHEMA);
    return fixture;
  }
}
