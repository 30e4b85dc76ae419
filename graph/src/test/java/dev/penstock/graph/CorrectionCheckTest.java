package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CorrectionCheckTest {
  private static final String CORRECTED = "'size':'1d','correctFor':'3d'";
  private static final Operation UPSERT =
      put(
          "p.out",
          "{'kind':'emitter','inputs':['daily'],'sink':{'url':'a','upsertKey':['meter']}}");

  private final TestGraph graph = new TestGraph();

  @BeforeEach
  void addIntervals() {
    graph.commit(putIngestor(""), putIntervals(",'correctFor':'3d'"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'filter':'true'}|'sum':'wh'|false",
        "{'filter':'true'}|'sum':'change'|true",
        "{'filter':'true'}|'count':'meter'|false",
        "{'filter':'true'}|'max':'wh'|false",
        "{'filter':'true'}|'max':'intervalEnd'|true",
        "{'filter':'true'}|'last':'wh'|true",
        "{'filter':'true'}|'sum':'version == 1 ? 1 : 0'|true",
        "{'filter':'version == 1'}|'sum':'wh'|true",
        "{'filter':'!estimated'}|'sum':'change'|false",
        "{'filter':'register > 0'}|'sum':'change'|false",
        "{'filter':'meter != null'}|'sum':'change'|true",
        "{'filter':'true'}|'sum':'change * register'|false",
        "{'filter':'change > 0'}|'sum':'change'|false",
        "{'filter':'change != 0'}|'sum':'change'|true",
        "{'set':{'kwh':'change / 1000.0'}}|'sum':'kwh'|true",
        "{'set':{'change':'wh'}}|'sum':'change'|false",
        "{'state':{'t':{'initial':0,'update':'state.t + wh'}}}|'sum':'change'|false",
        "{'state':{'t':{'initial':0,'update':'state.t + change'}}}|'sum':'change'|true"
      })
  void refusesAStepThatCountsEveryVersion(String step, String aggregate, boolean isAccepted) {
    Operation daily =
        putJunction(
            "p.daily",
            "'steps':[%s,{'window':{'time':'intervalStart','size':'1d','aggregates':{'x':{%s}}}}]"
                .formatted(step, aggregate),
            "intervals");
    if (isAccepted) {
      graph.commit(daily);
    } else {
      assertRefused("'p.intervals' emits a record again", daily);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "12 / (wh - 7)|false",
        "double(voltage)|false",
        "phase + 1|false",
        "12.0 / wh|true",
        "wh / 1000|true",
        "wh / version|true",
        "size(voltage.split(meter))|true",
        "double(wh)|true",
        "int(meter)|true",
        "wh == 0 ? 0 : 12 / wh|true",
        "phase == null|true"
      })
  void refusesAStepThatFailsOnSomeVersionsInALaterJunction(String expression, boolean isAccepted) {
    String set = "{'set':{'x':'%s'}}".formatted(expression);
    String resample =
        "{'resample':{'time':'time','every':'15m','counter':'register','as':'wh','correctFor':'3d'}}";
    graph.commit(
        putIngestor(",'voltage':'string','phase':'int?'"),
        putJunction("p.intervals", "'steps':[%s,%s]".formatted(resample, set), "in"),
        putDaily(CORRECTED));
    Operation[] operations = {
      putJunction("p.later", "'steps':[%s]".formatted(set), "intervals"),
      putWindow("p.weekly", "later", "'size':'7d'", "change")
    };

    if (isAccepted) {
      graph.commit(operations);
    } else {
      assertRefused("in 'p.later', steps[0].set.x can fail on one version", operations);
    }
  }

  /** A restoration is exempt from the rule, and so stores a graph as an earlier release did. */
  @Test
  void acceptsAnEditUpstreamOfAStoredSumThatHasTheProblem() {
    String failingStep = "{'set':{'x':'12 / wh'}}";
    graph.commit(
        putJunction("p.later", "'steps':[{'filter':'true'}]", "intervals"),
        putWindow("p.weekly", "later", "'size':'7d'", "change"));
    graph.setRestoration("p.later", new Restoration(0, true));
    graph.commit(putJunction("p.later", "'steps':[%s]".formatted(failingStep), "intervals"));
    graph.clearRestorations();

    graph.commit(
        putJunction(
            "p.later", "'steps':[{'filter':'true'},%s]".formatted(failingStep), "intervals"));
    assertRefused(
        "can fail on one version", putWindow("p.weekly", "later", "'size':'6d'", "change"));
  }

  @Test
  void acceptsAFilterOnAFieldThatOnlyTheKeyDetermines() {
    String steps =
        "'steps':[{'set':{'site':'%s'}},{'resample':{'time':'time','every':'15m','counter':'register','as':'wh','correctFor':'3d'}},{'filter':'site != null'}]";
    graph.commit(putJunction("p.intervals", steps.formatted("meter"), "in"), putDaily(CORRECTED));
    assertRefused(
        "before the resample", putJunction("p.intervals", steps.formatted("string(time)"), "in"));
  }

  @Test
  void refusesCorrectionsUpstreamOfAnUneditedSum() {
    graph.commit(
        putIntervals(""),
        TestGraph.putRelay("p.relay", "intervals"),
        putWindow("p.daily", "relay", "'size':'1d'", "wh"));
    assertRefused("sum 'change'", putIntervals(",'correctFor':'3d'"));
  }

  @Test
  void refusesASumOfCorrectedWindowsOrOfOneRoute() {
    graph.commit(putDaily(CORRECTED));
    assertRefused("'p.daily' emits", putWindow("p.weekly", "daily", "'size':'7d'", "wh"));
    assertRefused("'p.daily' emits", putWindow("p.weekly", "daily", "'size':'7d'", "change"));
    assertRefused(
        "'p.intervals' emits", putWindow("p.weekly", "intervals:default", "'size':'7d'", "change"));
    assertRefused(
        "second point",
        put(
            "p.out",
            "{'kind':'emitter','inputs':['daily'],'format':'influx','tags':[],'sink':{'url':'a'}}"));
  }

  @Test
  void refusesAnUpsertOfWindowParts() {
    assertRefused("give that window correctFor", putDaily("'size':'1d','onChange':'keep'"), UPSERT);
    graph.commit(putDaily(CORRECTED), UPSERT);
    assertRefused("give that window correctFor", putDaily("'size':'1d'"));
    Operation resizing = putDaily("'size':'1h','correctFor':'3d'");
    assertRefused("would overwrite the first", resizing);
    graph.commit(resizing, new Operation.AllowStateReset());
  }

  @Test
  void needsAResetToReplaceTheWindowsBeforeAnUpsert() {
    graph.commit(putDaily(CORRECTED), UPSERT);
    Operation successor = putWindow("p.days", "intervals", CORRECTED, "change");
    Operation rewiring =
        put(
            "p.out",
            "{'kind':'emitter','inputs':['days'],'sink':{'url':'a','upsertKey':['meter']}}");
    assertRefused("would overwrite the first", successor, rewiring);
    assertRefused(
        "would overwrite the first", new Operation.Delete("p.daily"), successor, rewiring);
    graph.commit(successor, rewiring, new Operation.AllowStateReset());
  }

  @Test
  void needsAResetToRestoreWindowsBeforeAnUpsert() {
    graph.commit(putDaily(CORRECTED), UPSERT);
    graph.setRestoration("p.daily", new Restoration(0, true));
    assertRefused("would overwrite the first", putDaily("'size':'1h','correctFor':'3d'"));
  }

  @Test
  void keepsCorrectedWindowsUnlessTheirContentChanges() {
    graph.commit(putDaily("'size':'1d'"));
    assertEffect(PlanSummary.WindowEffect.KEEP, putDaily(CORRECTED));
    assertEffect(
        PlanSummary.WindowEffect.KEEP, putDaily("'size':'1d','correctFor':'9d','lateness':'1h'"));
    assertEffect(PlanSummary.WindowEffect.KEEP, putIngestor(",'site':'string?'"));
    assertRefused("drop the field before the window", putIngestor(",'phase':'int'"));
    assertEffect(
        PlanSummary.WindowEffect.SPLIT,
        putIngestor(",'phase':'int'"),
        new Operation.AllowStateReset());
  }

  @Test
  void needsAResetForAnotherRollover() {
    assertRefused("resetState", putIntervals(",'correctFor':'3d','rollover':1000"));
  }

  private void assertEffect(PlanSummary.WindowEffect expectedEffect, Operation... operations) {
    assertThat(graph.commit(operations).summary().windows())
        .extracting(PlanSummary.Windows::effect)
        .containsExactly(expectedEffect);
  }

  private void assertRefused(String expectedError, Operation... operations) {
    assertThat(graph.findProblems(operations)).singleElement().asString().contains(expectedError);
  }

  private static Operation putIngestor(String extraFields) {
    return put(
        "p.in",
        "{'kind':'ingestor','key':'meter','schema':{'meter':'string','time':'timestamp','register':'int'%s}}"
            .formatted(extraFields));
  }

  private static Operation putIntervals(String properties) {
    return putJunction(
        "p.intervals",
        "'steps':[{'resample':{'time':'time','every':'15m','counter':'register','as':'wh'%s}}],'routes':[{'name':'gap','when':'estimated'}]"
            .formatted(properties),
        "in");
  }

  private static Operation putDaily(String properties) {
    return putWindow("p.daily", "intervals", properties, "change");
  }

  private static Operation putWindow(
      String nodeId, String input, String properties, String summand) {
    return putJunction(
        nodeId,
        "'steps':[{'window':{'time':'intervalStart',%s,'aggregates':{'wh':{'sum':'%s'}}}}]"
            .formatted(properties, summand),
        input);
  }
}
