package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putEmitter;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowEffectsTest {
  private static final Operation KEEP = new Operation.KeepWindows();
  private static final Operation REDIRECT = new Operation.RedirectBacklog();
  private static final String INGESTOR =
      "{'kind':'ingestor','key':'meter','schema':{'meter':'string','time':'timestamp'}}";
  private static final String WINDOW = "'steps':[{'window':{'time':'time','size':'15m'}}]";
  private static final String SORT = "'steps':[{'sort':{'time':'time','lateness':'1m'}}]";

  private final TestGraph graph = new TestGraph();

  @BeforeEach
  void createPipeline() {
    graph.commit(
        put("p.a", INGESTOR),
        put("p.b", INGESTOR),
        putJunction("p.valid", "'steps':[]", "a"),
        putJunction("p.window", WINDOW, "valid", "b"),
        putEmitter("p.out", "old", "window"));
  }

  @Test
  void splitsOnlyTheWindowsOfTheIngestorsInScope() {
    PlanSummary plan = graph.commit(putFilter()).summary();

    assertThat(plan.windows())
        .singleElement()
        .satisfies(windows -> {
          assertThat(windows.effect()).isEqualTo(PlanSummary.WindowEffect.SPLIT);
          assertThat(windows.ingestorKeys()).containsExactly(graph.getNode("p.a").nodeKey());
        });
  }

  @Test
  void keepsWindowsUnlessTheirStepChangesOrTheStateIsReset() {
    assertThat(commit(putFilter(), KEEP)).containsExactly("KEEP p.window []");
    String extended = WINDOW.replace("]", ",{'filter':'!partial'}]");
    assertThat(commit(putJunction("p.window", extended, "valid", "b"), KEEP))
        .containsExactly("KEEP p.window []");
    assertThat(commit(putJunction("p.window", WINDOW.replace("15m", "5m"), "valid", "b"), KEEP))
        .containsExactly("SPLIT p.window []");
    String definition = graph.getNode("p.window").definitionJson();
    assertThat(commit(new Operation.Put("p.window", definition, true), KEEP))
        .containsExactly("SPLIT p.window []");
  }

  @Test
  void splitsKeptWindowsOnlyIfTheirKeysCanMoveToAnotherPath() {
    graph.commit(putEmitter("p.raw", "raw", "a"));
    assertThat(commit(putFilter(), KEEP)).containsExactly("KEEP p.window []");
    graph.commit(putEmitter("p.out", "old", "window", "a"));
    String steps = "'steps':[{'filter':'size(meter) > 0'},{'set':{'time':'time'}}]";
    assertThat(commit(putJunction("p.valid", steps, "a"), KEEP))
        .containsExactly("KEEP p.window []");

    assertThat(commit(putJunction("p.valid", steps.replace("> 0", "> 1"), "a"), KEEP))
        .containsExactly("SPLIT p.window []");
  }

  @Test
  void splitsASortForALaterFilterOnlyIfRecordsCanMoveToAnotherPath() {
    graph.commit(
        putJunction("p.sort", SORT, "a"),
        putFilter("p.sorted", 0, "sort"),
        putFilter("p.direct", 0, "a"),
        putFilter("p.merged", 0, "sorted"),
        putEmitter("p.raw", "raw", "direct"),
        putEmitter("p.final", "final", "merged"));
    assertThat(commit(putFilter("p.sorted", 1, "sort"), putFilter("p.direct", 1, "a")))
        .containsExactly("KEEP p.sort []");
    assertThat(commit(putFilter("p.merged", 0, "sorted", "direct")))
        .containsExactly("KEEP p.sort []");
    assertThat(commit(putFilter("p.merged", 7, "sorted", "direct")))
        .containsExactly("KEEP p.sort []");
    assertThat(commit(putFilter("p.direct", 2, "a"))).containsExactly("KEEP p.sort []");

    assertThat(commit(putFilter("p.sorted", 2, "sort"))).containsExactly("SPLIT p.sort []");
  }

  @Test
  void splitsAFilteredSortWithAnotherPathDespiteKeepWindows() {
    graph.commit(
        putFilter("p.own", 3, "a"),
        putJunction("p.sort", SORT, "own"),
        putFilter("p.sorted", 0, "sort"),
        putEmitter("p.final", "final", "sorted", "a"));

    assertThat(commit(putFilter("p.sorted", 1, "sort"), KEEP)).containsExactly("SPLIT p.sort []");
    assertThat(commit(putFilter("p.sorted", 2, "sort"))).containsExactly("SPLIT p.sort []");
  }

  @Test
  void splitsASortOnceForADestinationThatHadAPathAroundIt() {
    graph.commit(
        putJunction("p.sort", SORT, "a"),
        putFilter("p.sorted", 0, "sort"),
        putFilter("p.sibling", 0, "sort"),
        putEmitter("p.other", "other", "sibling"),
        putEmitter("p.final", "final", "sorted"),
        putEmitter("p.raw", "final", "a"));
    PlanSummary removal = graph.commit(Operation.delete("p.raw")).summary();
    assertThat(removal.windows()).isEmpty();
    assertThat(removal.diff()).extracting(PlanSummary.NodeDiff::node).containsExactly("p.raw");
    assertThat(removal.gates()).extracting(PlanSummary.Gate::node).containsExactly("p.raw");
    assertThat(commit(putFilter("p.sibling", 1, "sort"))).containsExactly("KEEP p.sort []");
    assertThat(
            commit(
                putJunction("p.sort", SORT.replace("[", "[{'filter':'size(meter) > 1'},"), "a"),
                KEEP))
        .containsExactly("KEEP p.sort []");

    assertThat(commit(putFilter("p.sorted", 2, "sort"))).containsExactly("SPLIT p.sort []");
    assertThat(commit(putFilter("p.sorted", 3, "sort"))).containsExactly("KEEP p.sort []");
  }

  @Test
  void splitsASortThatASecondEmitterOfADestinationJoinsOrLeaves() {
    graph.commit(
        putJunction("p.sort", SORT, "a"),
        putEmitter("p.other", "other", "sort"),
        putEmitter("p.raw", "final", "a"));

    assertThat(commit(putEmitter("p.final", "final", "sort"))).containsExactly("SPLIT p.sort []");
    assertThat(commit(Operation.delete("p.final"))).containsExactly("SPLIT p.sort []");
    assertThat(commit(putEmitter("p.new", "new", "sort", "a")))
        .containsExactly("REROUTE p.sort [p.new]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'set':{'meter':'meter + meter'}} | SPLIT",
        "{'drop':['meter']} | SPLIT",
        "{'explode':{'values':'[meter]','as':'copy'}} | KEEP",
        "{'set':{'other':'meter'}} | KEEP"
      })
  void splitsASortForAFilterAfterTheMergeOnlyIfOnePathWritesItsField(String step, String effect) {
    graph.commit(
        putJunction("p.common", "'steps':[{'set':{'meter':'meter.trim()'}}]", "a"),
        putJunction("p.sort", SORT, "common"),
        putJunction("p.direct", "'steps':[" + step + "]", "common"),
        putFilter("p.merged", 0, "sort", "direct"),
        putEmitter("p.final", "final", "merged"));

    assertThat(commit(putFilter("p.merged", 1, "sort", "direct")))
        .containsExactly(effect + " p.sort []");
  }

  @Test
  void splitsASortWhenTheWritersOfAFilteredFieldSwapTheirPaths() {
    String steps = "'steps':[{'set':{'isSelected':%b}}]";
    graph.commit(
        putJunction("p.sort", SORT, "a"),
        putJunction("p.first", steps.formatted(true), "sort"),
        putJunction("p.second", steps.formatted(false), "a"),
        putJunction("p.merged", "'steps':[{'filter':'isSelected'}]", "first", "second"),
        putEmitter("p.final", "final", "merged"));

    assertThat(
            commit(
                putJunction("p.first", steps.formatted(true), "a"),
                putJunction("p.second", steps.formatted(false), "sort")))
        .containsExactly("SPLIT p.sort []");
  }

  @Test
  void keepsASortForEditsOfOnlyThePathAroundIt() {
    String steps = "'steps':[{'set':{'meter':'meter + meter'}}]";
    commitFilteredSort();

    assertThat(
            commit(putJunction("p.direct", steps, "a"), putFilter("p.sorted", 0, "sort", "direct")))
        .containsExactly("KEEP p.sort []");
    assertThat(commit(putJunction("p.direct", steps.replace(" + meter", ".trim()"), "a")))
        .containsExactly("KEEP p.sort []");
    assertThat(commit(Operation.delete("p.direct"), putFilter("p.sorted", 0, "sort")))
        .containsExactly("KEEP p.sort []");
    graph.commit(
        putJunction("p.direct", steps, "a"),
        putJunction("p.writer", steps, "sort"),
        putFilter("p.sorted", 0, "writer", "direct"));
    assertThat(commit(putFilter("p.sorted", 0, "direct", "writer")))
        .containsExactly("KEEP p.sort []");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'steps':[{'filter':'meter != \\'name\\' && size(meter) > %d'}] | merged | KEEP",
        "'steps':[{'filter':'fields[\\'name\\'] != string(%d)'}] | merged | SPLIT",
        "'routes':[{'name':'name','when':'size(meter) > %d'}] | merged:name | KEEP",
        "'routes':[{'name':'valid','when':'name != string(%d)'}] | merged:valid | SPLIT"
      })
  void splitsASortOnlyForAFieldThatAConditionReads(String logic, String input, String effect) {
    graph.commit(
        putJunction("p.sort", SORT, "a"),
        putJunction("p.direct", "'steps':[{'set':{'name':'meter'}}]", "a"),
        putJunction("p.merged", logic.formatted(0), "sort", "direct"),
        putEmitter("p.final", "final", input));

    assertThat(commit(putJunction("p.merged", logic.formatted(1), "sort", "direct")))
        .containsExactly(effect + " p.sort []");
  }

  @Test
  void keepsASortWhoseInputThePathAroundItHasAlwaysDropped() {
    Operation direct = putJunction("p.direct", "'steps':[{'filter':'size(meter) <= 3'}]", "a");
    graph.commit(
        direct,
        putFilter("p.own", 3, "a"),
        putJunction("p.sort", SORT, "own"),
        putFilter("p.sorted", 0, "sort"),
        putEmitter("p.final", "final", "sorted", "direct"));
    assertThat(commit(putFilter("p.sorted", 1, "sort"))).containsExactly("KEEP p.sort []");

    assertThat(commit(putFilter("p.sorted", 2, "sort"), putFilter("p.direct", 0, "a")))
        .containsExactly("SPLIT p.sort []");
    assertThat(commit(direct)).containsExactly("KEEP p.sort []");
    assertThat(commit(putFilter("p.sorted", 4, "sort"))).containsExactly("SPLIT p.sort []");
    assertThat(commit(putFilter("p.sorted", 5, "sort"))).containsExactly("KEEP p.sort []");
    graph.commit(
        putJunction(
            "p.direct",
            "'steps':[{'set':{'meter':'meter.trim()'}},{'filter':'size(meter) <= 3'}]",
            "a"));
    assertThat(commit(putFilter("p.sorted", 6, "sort"))).containsExactly("SPLIT p.sort []");
  }

  @Test
  void splitsASortThatARedirectedEmitterLeavesOrJoins() {
    commitFilteredSort();
    graph.commit(putEmitter("p.other", "other", "sort"));

    assertThat(commit(putEmitter("p.final", "second", "a"), REDIRECT))
        .containsExactly("SPLIT p.sort []");
    assertThat(commit(putEmitter("p.final", "third", "sorted", "a"), REDIRECT))
        .containsExactly("SPLIT p.sort []");
    assertThat(
            commit(
                putEmitter("p.final", "fourth", "sorted", "a"),
                putFilter("p.sorted", 1, "sort"),
                REDIRECT))
        .containsExactly("SPLIT p.sort []");
  }

  @Test
  void splitsAKeptSortIfAnEditBeforeItMovesAKeyAroundIt() {
    String steps = "'steps':[{'set':{'isLong':'size(meter) > %d'}}]";
    graph.commit(
        putJunction("p.classify", steps.formatted(1), "a"),
        putJunction("p.sort", SORT, "classify"),
        putJunction("p.sorted", "'steps':[{'filter':'isLong'}]", "sort"),
        putJunction("p.direct", "'steps':[{'filter':'!isLong'}]", "classify"),
        putEmitter("p.final", "final", "sorted", "direct"));

    assertThat(commit(putJunction("p.classify", steps.formatted(2), "a"), KEEP))
        .containsExactly("SPLIT p.sort []");
  }

  /** Parsing every ingestor's definition for each ingestor allocated twice the bound. */
  @Test
  void parsesNoOtherIngestorForAnEditBehindASort() {
    String[] inputs =
        IntStream.range(0, 200).mapToObj(index -> "in" + index).toArray(String[]::new);
    graph.commit(
        Stream.of(inputs).map(name -> put("p." + name, INGESTOR)).toArray(Operation[]::new));
    graph.commit(
        putFilter("p.all", 0, inputs),
        putJunction("p.sort", SORT, "all"),
        putEmitter("p.final", "final", "sort", "all"));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(commit(putEmitter("p.final", "standby", "sort", "all"), REDIRECT))
        .containsExactly("REROUTE p.sort [p.final]");

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(240L << 20);
  }

  @Test
  void keepsASortWhoseEmitterIsOnlyRedirected() {
    commitFilteredSort();
    graph.commit(putEmitter("p.final", "final", "sorted", "a"));
    for (String sink : List.of("standby", "final")) {
      assertThat(commit(putEmitter("p.final", sink, "sorted", "a"), REDIRECT))
          .containsExactly("REROUTE p.sort [p.final]");
    }
    graph.commit(putEmitter("p.final", "final", "sorted"), putEmitter("p.raw", "final", "a"));

    assertThat(commit(putEmitter("p.final", "third", "sorted"), REDIRECT))
        .containsExactly("REROUTE p.sort [p.final]");
  }

  @Test
  void splitsASortWhoseFilterChangesWhileItsEmitterLeavesASharedSink() {
    commitFilteredSort();
    graph.commit(putEmitter("p.raw", "final", "a"));

    assertThat(
            commit(
                putEmitter("p.final", "second", "sorted"),
                putFilter("p.sorted", 1, "sort"),
                REDIRECT))
        .containsExactly("SPLIT p.sort []");
  }

  @Test
  void splitsASortThatCanRepeatWhatARedirectedEmitterHasDelivered() {
    commitFilteredSort();
    graph.commit(putEmitter("p.raw", "final", "a"));

    assertThat(
            commit(putEmitter("p.raw", "second", "a"), putFilter("p.sorted", 1, "sort"), REDIRECT))
        .containsExactly("SPLIT p.sort []");
    assertThat(
            commit(
                putEmitter("p.raw", "third", "a"), putEmitter("p.new", "second", "sort"), REDIRECT))
        .containsExactly("SPLIT p.sort []");
  }

  @Test
  void remembersAFormerPathAroundASortAcrossARedirect() {
    commitFilteredSort();
    graph.commit(putEmitter("p.raw", "final", "a"));
    graph.commit(Operation.delete("p.raw"));

    assertThat(commit(putEmitter("p.final", "second", "sorted"), REDIRECT))
        .containsExactly("REROUTE p.sort [p.final]");
    assertThat(commit(putFilter("p.sorted", 1, "sort"))).containsExactly("SPLIT p.sort []");
  }

  @Test
  void splitsWindowsThatLoseTheirEmitterWhileAnotherIsRedirected() {
    graph.commit(putEmitter("p.raw", "raw", "a"));

    assertThat(commit(Operation.delete("p.out"), putEmitter("p.raw", "new", "a"), REDIRECT))
        .containsExactly("SPLIT p.window []");
  }

  /** A traversal for each pair of emitters took over a minute. */
  @Test
  void plansAnEditBehindASortWithManyEmittersInLinearTime() {
    List<Operation> operations = new ArrayList<>();
    operations.add(putJunction("p.sort", SORT, "a"));
    operations.add(putFilter("p.merged", 0, "sort", "a"));
    for (int index = 0; index < 8000; index++) {
      operations.add(putEmitter("p.out" + index, "sink" + index, "merged"));
    }
    graph.commit(operations.toArray(Operation[]::new));
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();

    assertThat(commit(putFilter("p.merged", 1, "sort", "a"))).containsExactly("KEEP p.sort []");

    assertThat(
            Duration.ofNanos(
                ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos))
        .isLessThan(Duration.ofSeconds(20));
  }

  @Test
  void keepsASortForAFilterOfItsOwnRoute() {
    graph.commit(
        putJunction("p.router", "'routes':[{'name':'held','when':'size(meter) > 5'}]", "a"),
        putJunction("p.sort", SORT, "router:held"),
        putFilter("p.sorted", 0, "sort"),
        putEmitter("p.final", "final", "sorted", "router:default"));

    assertThat(commit(putFilter("p.sorted", 1, "sort"))).containsExactly("KEEP p.sort []");
    assertThat(
            commit(putFilter("p.sorted", 2, "sort"), putEmitter("p.final", "final", "sorted", "a")))
        .containsExactly("SPLIT p.sort []");
  }

  @Test
  void refusesToKeepWindowsThatLackARequiredField() {
    String field = "'timestamp','kwh':'double%s'";
    assertThat(
            graph.findProblems(
                put("p.a", INGESTOR.replace("'timestamp'", field.formatted(""))),
                put("p.b", INGESTOR.replace("'timestamp'", field.formatted(""))),
                KEEP))
        .singleElement()
        .asString()
        .contains("p.window", "required field kwh (double)", "omit keepWindows");

    assertThat(commit(put("p.a", INGESTOR.replace("'timestamp'", field.formatted("?"))), KEEP))
        .containsExactly("KEEP p.window []");
  }

  @Test
  void refusesToKeepWindowsWhoseOptionalFieldChangesItsType() {
    graph.commit(put("p.a", INGESTOR.replace("'timestamp'", "'timestamp','kwh':'int?'")));

    assertThat(
            graph.findProblems(
                put("p.a", INGESTOR.replace("'timestamp'", "'timestamp','kwh':'double?'")), KEEP))
        .singleElement()
        .asString()
        .contains("p.window", "another type for the field kwh", "omit keepWindows");
  }

  @Test
  void namesTheEmittersWhoseDestinationOpenWindowsLoseOrGain() {
    assertThat(commit(Operation.delete("p.out"), putEmitter("p.renamed", "old", "window")))
        .containsExactly("KEEP p.window []");
    assertThat(commit(Operation.delete("p.renamed"), putEmitter("p.new", "new", "window"), KEEP))
        .containsExactly("REROUTE p.window [p.new, p.renamed]");
    assertThat(commit(putEmitter("p.raw", "raw", "a"))).isEmpty();
  }

  @Test
  void splitsWindowsThatLoseAllTheirDestinations() {
    assertThat(commit(putEmitter("p.out", "second", "window")))
        .containsExactly("REROUTE p.window [p.out]");
    assertThat(commit(putEmitter("p.out", "third", "window"), new Operation.RedirectBacklog()))
        .containsExactly("REROUTE p.window [p.out]");
    graph.commit(putEmitter("p.other", "other", "window"));
    assertThat(commit(Operation.delete("p.out"))).containsExactly("REROUTE p.window [p.out]");
    assertThat(commit(Operation.delete("p.other"))).containsExactly("SPLIT p.window []");
  }

  @Test
  void coversKeepWindowsWithThePlanHash() {
    assertThat(((PlanResult.Plan) graph.plan(putFilter(), KEEP)).summary().planHash())
        .isNotEqualTo(((PlanResult.Plan) graph.plan(putFilter())).summary().planHash());
  }

  private void commitFilteredSort() {
    graph.commit(
        putJunction("p.sort", SORT, "a"),
        putFilter("p.sorted", 0, "sort"),
        putEmitter("p.final", "final", "sorted"));
  }

  private static Operation putFilter() {
    return putFilter("p.valid", 0, "a");
  }

  private static Operation putFilter(String nodeId, int length, String... inputs) {
    return putJunction(nodeId, "'steps':[{'filter':'size(meter) > " + length + "'}]", inputs);
  }

  private List<String> commit(Operation... operations) {
    return graph.commit(operations).summary().windows().stream()
        .map(windows -> windows.effect() + " " + windows.node() + " " + windows.emitters())
        .toList();
  }
}
