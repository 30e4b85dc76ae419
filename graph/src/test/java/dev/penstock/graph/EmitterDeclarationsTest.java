package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.put;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a change must state {@code tags} or {@code resetColumns}. */
class EmitterDeclarationsTest {
  private final TestGraph graph = new TestGraph();

  @BeforeEach
  void addIngestor() {
    graph.commit(putIngestor(""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"int", "int?", "bool", "string?"})
  void requiresTagsForAGainedFieldThatMayDistinguishReadings(String type) {
    Operation addition = putIngestor(",'channel':'%s'".formatted(type));
    assertRefused("[channel]", addition, putInflux("in", ""));
    graph.commit(putInflux("in", ""));
    assertRefused("'tags'", addition);
    graph.commit(addition, putInflux("in", ",'tags':[]"));
    assertThat(graph.commit(putInflux("in", ",'tags':['channel']")).flowChanges()).hasSize(1);
  }

  @Test
  void requiresADecisionForEachFieldThatAnEmitterWithTagsGains() {
    graph.commit(putIngestor(",'phase':'int'"), putInflux("in", ",'tags':['phase']"));
    Operation addition = putIngestor(",'phase':'int','channel':'int','quality':'int'");
    assertRefused("[channel, quality]", addition);
    assertRefused("[quality]", addition, putInflux("in", ",'tags':['phase','channel']"));
    assertRefused("in both", putInflux("in", ",'tags':['phase'],'valueFields':['phase']"));
    graph.commit(
        addition, putInflux("in", ",'tags':['phase','channel'],'valueFields':['quality']"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'drop':['meter']}|key from before a keyed relay",
        "{'window':{'time':'time','size':'1h'}}|[meter]"
      })
  void requiresTagsIfTheSeriesCannotHaveTheKeyFromBeforeARelay(String step, String expectedError) {
    graph.commit(
        putIngestor(",'feeder':'string'"),
        TestGraph.putJunction("p.step", "'steps':[" + step + "]", "in"),
        putInflux("step", ""));
    Operation relay = put("p.relay", "{'kind':'relay','inputs':['step'],'key':'feeder'}");
    assertRefused(expectedError, relay, putInflux("relay", ""));
    graph.commit(relay, putInflux("relay", ",'tags':[]"));
  }

  @Test
  void requiresADecisionIfAnEmitterWithTagsLosesTheKeyFromBeforeARelay() {
    graph.commit(
        putIngestor(",'feeder':'string','channel':'int'"),
        put("p.relay", "{'kind':'relay','inputs':['in'],'key':'feeder'}"),
        TestGraph.putJunction("p.step", "'steps':[{'filter':'kwh > 0.0'}]", "relay"),
        putInflux("step", ",'tags':['channel']"));
    Operation drop = TestGraph.putJunction("p.step", "'steps':[{'drop':['meter']}]", "relay");
    assertRefused("key from before a keyed relay", drop);
    graph.commit(drop, putInflux("step", ",'tags':['channel'],'valueFields':['kwh']"));
    graph.commit(putIngestor(",'feeder':'string','channel':'int','volts':'double'"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'time':'timestamp'|'installed':'timestamp','time':'timestamp'|time",
        "'time':'timestamp?'|'time':'timestamp?','installed':'timestamp'|time",
        "'time':'timestamp','installed':'timestamp'|'installed':'timestamp'|time",
        "'time':'timestamp','installed':'timestamp'|'time':'timestamp?','installed':'timestamp'|time",
        "'kwh':'double'|'kwh':'double','installed':'timestamp'|_ingestTime"
      })
  void requiresADecisionIfAnotherFieldBecomesTheTimestamp(
      String oldFields, String newFields, String formerName) {
    graph.commit(putIngestorWithFields(oldFields), putInflux("in", ""));
    Operation edit = putIngestorWithFields(newFields);
    String valueFields = ",'valueFields':['%s'%s]";

    assertRefused("'installed'", edit);
    assertRefused("'installed'", edit, putInflux("in", ",'tags':[]"));
    assertRefused(
        "'installed'", edit, putInflux("in", valueFields.formatted(formerName, ",'installed'")));
    graph.commit(edit, putInflux("in", valueFields.formatted(formerName, "")));
  }

  @Test
  void requiresNoDecisionForAFirstTimeOrARenamedOneOrAWindowBound() {
    graph.commit(putIngestorWithFields("'kwh':'double'"), putInflux("in", ""));
    graph.commit(putIngestorWithFields("'time':'timestamp'"));
    graph.commit(putIngestorWithFields("'readAt':'timestamp','installed':'timestamp'"));
    String window = "'steps':[{'window':{'time':'readAt','size':'1h'}}%s]";
    graph.commit(
        TestGraph.putJunction("p.hourly", window.formatted(""), "in"), putInflux("hourly", ""));

    assertThat(
            graph.plan(
                TestGraph.putJunction(
                    "p.hourly", window.formatted(",{'drop':['windowStart']}"), "in")))
        .isInstanceOf(PlanResult.Plan.class);
  }

  @Test
  void requiresNoTagsForTheKeyFromBeforeARelay() {
    graph.commit(putIngestor(",'feeder':'string'"), putInflux("in", ""));
    assertThat(
            graph.plan(
                put("p.relay", "{'kind':'relay','inputs':['in'],'key':'feeder'}"),
                putInflux("relay", "")))
        .isInstanceOf(PlanResult.Plan.class);
  }

  @Test
  void requiresNoTagsForTheKeyOrTheFieldsOfAWindow() {
    String steps =
        "'steps':[{'window':{'time':'time','size':'1h','aggregates':{'total':{'sum':'meter'}}}}]";
    assertThat(graph.plan(TestGraph.putJunction("p.hourly", steps, "in"), putInflux("hourly", "")))
        .isInstanceOf(PlanResult.Plan.class);
  }

  @Test
  void requiresNoTagsOfARevertOrOfALaterEditThatAddsNoField() {
    graph.commit(putInflux("in", ""));
    graph.setRestoration("p.in", new Restoration(0, true));
    graph.commit(putIngestor(",'channel':'int'"));
    assertThat(graph.plan(putInflux("in", ",'onReject':'deadLetter'")))
        .isInstanceOf(PlanResult.Plan.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "['absent']|Unknown field",
        "['kwh']|type double",
        "'meter'|Expected a list",
        "[1]|Expected a list"
      })
  void refusesInvalidTags(String tags, String expectedError) {
    assertRefused(expectedError, putInflux("in", ",'tags':" + tags));
  }

  @Test
  void requiresADecisionForEachFieldThatAPostgresEmitterLoses() {
    graph.commit(putIngestor(",'a':'int','b':'int','c':'int'"), putPostgres(""));
    Operation firstRemoval = putIngestor(",'b':'int','c':'int'");
    assertRefused("resetColumns", firstRemoval);
    graph.commit(firstRemoval, putPostgres(",'resetColumns':['a']"));
    assertRefused("[b]", putIngestor(",'c':'int'"));
    graph.commit(
        putIngestor(",'c':'int'"), putPostgres(",'resetColumns':['a'],'keepColumns':['b']"));
    graph.commit(putPostgres(",'resetColumns':[]"));
    graph.commit(putIngestor(""));
    assertThat(graph.getNode("p.out").sink().sinkJson()).doesNotContain("formerFields");
  }

  @Test
  void marksTheFieldsThatAnotherEmitterOfAnUpsertedTableLacks() {
    graph.commit(putIngestor(",'a':'int'"), putPostgres(",'upsertKey':['meter']"));
    String other =
        "{'kind':'emitter','inputs':['%s'],'sink':{'type':'postgres','url':'%s','upsertKey':['meter']}}";
    graph.commit(
        put("p.narrow", "{'kind':'junction','inputs':['in'],'steps':[{'drop':['a']}]}"),
        put("p.unrelated", other.formatted("narrow", "b")));
    assertThat(graph.getNode("p.out").sink().sinkJson()).doesNotContain("unsharedFields");

    graph.commit(put("p.other", other.formatted("narrow", "a")));
    graph.commit(putPostgres(",'upsertKey':['meter'],'timeout':'5s'"));
    assertThat(graph.getNode("p.out").sink().sinkJson())
        .contains("\"unsharedFields\":{\"a\":true}");
    assertThat(graph.getNode("p.other").sink().sinkJson()).contains("\"unsharedFields\":{}");

    graph.commit(put("p.same", other.formatted("in", "a")));
    assertThat(graph.getNode("p.out").sink().sinkJson())
        .contains("\"unsharedFields\":{\"a\":true}");

    graph.commit(
        putIngestor(""),
        putPostgres(",'upsertKey':['meter'],'keepColumns':['a']"),
        put("p.narrow", "{'kind':'junction','inputs':['in'],'steps':[]}"),
        put("p.same", other.formatted("in", "a").replace("}}", ",'keepColumns':['a']}}")));
    graph.commit(putPostgres(",'upsertKey':['meter'],'timeout':'6s'"));
    assertThat(graph.getNode("p.out").sink().sinkJson())
        .contains("\"formerUnsharedFields\":{\"a\":true}");
  }

  @ParameterizedTest
  @CsvSource({"db:5432,, true", "10.0.0.1:5432, public, true", "db:5432, gas, false"})
  void marksTheEmittersOfATableWithAnotherSpelling(
      String address, String schema, boolean isShared) {
    String emitter =
        "{'kind':'emitter','inputs':['in'],'sink':{'type':'postgres','url':'postgres://%s/grid/%s`t`','upsertKey':['meter']%s}}";
    graph.commit(
        putIngestor(""),
        put(
            "p.out",
            emitter
                .formatted("db:5432", "`public`.", ",'schema':'public'")
                .replace("`", "\\u0022")));

    graph.commit(
        put(
            "p.other",
            emitter
                .formatted(
                    address,
                    schema == null ? "" : "`" + schema + "`.",
                    schema == null ? "" : ",'schema':'" + schema + "'")
                .replace("`", "\\u0022")));

    assertThat(graph.getNode("p.out").sink().sinkJson().contains("unsharedFields"))
        .isEqualTo(isShared);
  }

  @Test
  void retainsTheIdAsTheKeyBeforeTheFirstUpsertKey() {
    graph.commit(putPostgres(""));
    graph.commit(putPostgres(",'upsertKey':['meter']"));

    assertThat(graph.getNode("p.out").sink().sinkJson()).contains("\"formerUpsertKeys\":[[]]");
  }

  @Test
  void retainsTheFormerUpsertKeys() {
    graph.commit(putPostgres(",'upsertKey':['meter']"));
    graph.commit(putPostgres(",'upsertKey':['meter','time']"));
    graph.commit(putPostgres(",'upsertKey':['meter','time'],'timeout':'5s'"));

    assertThat(graph.getNode("p.out").sink().sinkJson())
        .contains("\"formerUpsertKeys\":[[\"meter\"]]");
  }

  @Test
  void retainsAResetColumnForTheBacklogWhenItsFieldReturns() {
    String key = ",'upsertKey':['meter']";
    graph.commit(putIngestor(",'a':'int'"), putPostgres(key));
    graph.commit(putIngestor(""), putPostgres(key + ",'resetColumns':['a']"));

    graph.commit(putIngestor(",'a':'int'"), putPostgres(key));
    assertThat(graph.getNode("p.out").sink().sinkJson())
        .contains("\"formerResetColumns\":{\"a\":true}");

    graph.commit(putIngestor(""), putPostgres(key + ",'keepColumns':['a']"));
    assertThat(graph.getNode("p.out").sink().sinkJson()).doesNotContain("formerResetColumns");
  }

  @Test
  void retainsTheFieldThatARevertRemovesUntilItIsDecided() {
    graph.commit(putIngestor(",'a':'int'"), putPostgres(""));
    graph.setRestoration("p.in", new Restoration(0, true));
    graph.commit(putIngestor(""));
    graph.commit(putPostgres(",'timeout':'5s'"));
    assertThat(graph.getNode("p.out").sink().sinkJson()).contains("\"formerFields\":{\"a\":true}");
    graph.commit(putPostgres(",'keepColumns':['a']"));
    assertThat(graph.getNode("p.out").sink().sinkJson()).doesNotContain("formerFields");
  }

  @Test
  void requiresAConnectorsDeclarationsOnlyOfAnEditOfItsNode() {
    String definition = "{'kind':'emitter','inputs':['in'],'sink':{'url':'a','undeclared':%d}}";
    graph.setRestoration("p.out", new Restoration(0, true));
    graph.commit(put("p.out", definition.formatted(1)));
    graph.setRestoration("p.other", new Restoration(0, true));

    graph.commit(putIngestor(",'site':'string'"), put("p.out", definition.formatted(1)));
    assertRefused("sink.limit", put("p.out", definition.formatted(2)));
  }

  private void assertRefused(String expectedError, Operation... operations) {
    assertThat(graph.findProblems(operations))
        .singleElement()
        .asString()
        .contains("p.out", expectedError);
  }

  private static Operation putIngestor(String extraFields) {
    return putIngestorWithFields("'time':'timestamp','kwh':'double'" + extraFields);
  }

  private static Operation putIngestorWithFields(String fields) {
    return put(
        "p.in", "{'kind':'ingestor','key':'meter','schema':{'meter':'int',%s}}".formatted(fields));
  }

  private static Operation putInflux(String input, String properties) {
    return put(
        "p.out",
        "{'kind':'emitter','inputs':['%s'],'format':'influx','sink':{'url':'a'}%s}"
            .formatted(input, properties));
  }

  private static Operation putPostgres(String properties) {
    return put(
        "p.out",
        "{'kind':'emitter','inputs':['in'],'sink':{'type':'postgres','url':'a'%s}}"
            .formatted(properties));
  }
}
