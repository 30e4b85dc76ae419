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
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WindowEffectsTest {
  private static final Operation KEEP = new Operation.KeepWindows();
  private static final Operation REDIRECT = new Operation.RedirectBacklog();
  private static final String INGESTOR =
      "{'kind':'ingestor','key':'meter','schema':{'meter':'string','time':'timestamp'}}";
  private static final String WINDOW = "'steps':[{'window':{'time':'time','size':'15m'}}]";
  private static final String SORT = "'steps':[{'sort':{'time':'time','lateness':'1m'}}]";
  private static final String STATE =
      "'steps':[{'state':{'n':{'initial':0,'update':'state.n + 1'}}}]";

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
  void splitsWindowsInScopeWithoutABarrierForTheirOtherIngestors() {
    PlanResult.Plan plan = graph.commit(putFilter());

    assertThat(formatBarriers(plan)).containsExactly("SPLIT p.window<-[p.a]");
    assertThat(TestGraph.formatGates(plan))
        .containsExactly("p.out<-p.a", "p.valid<-p.a", "p.window<-p.a");
  }

  @Test
  void startsTheFlowsBehindAWindowAtItsJunction() {
    graph.commit(putEmitter("p.out", "old", "window", "a"));

    assertThat(graph.getGraph().getStreamFlows("p.out").values())
        .extracting(flow -> flow.getIngestorId() + flow.getNode().inputs().getFirst().idSuffix())
        .containsExactlyInAnyOrder(
            "p.window" + graph.getSuffixes("p.a", "p.out").getFirst(), "p.a/p.a");
    assertThat(
            Graph.EMPTY.apply(graph.getGraph().toDelta()).graph().getStreamFlows("p.out").values())
        .extracting(Flow::getNode)
        .containsExactlyElementsOf(
            graph.getGraph().getStreamFlows("p.out").values().stream().map(Flow::getNode).toList());
  }

  @Test
  void endsTheStreamOfAJunctionThatLosesItsWindow() {
    PlanResult.Plan plan = graph.commit(putJunction("p.window", STATE, "valid", "b"));

    assertThat(formatBarriers(plan)).containsExactly("DRAIN p.window<-[p.a, p.b]");
    assertThat(graph.getGraph().getStreamFlows("p.out"))
        .isEqualTo(graph.getGraph().getFlows("p.out"));
    assertThat(plan.transition().streamChanges())
        .filteredOn(change -> change.nodeId().equals("p.out"))
        .extracting(
            change -> change.ingestorId() + (change.newNode() == null ? " ends" : " starts"))
        .containsExactlyInAnyOrder("p.window ends", "p.a starts", "p.b starts");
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
  void keepsWindowsWithOnChangeKeep() {
    graph.commit(
        putJunction("p.window", WINDOW.replace("'15m'", "'15m','onChange':'keep'"), "valid", "b"));

    assertThat(commit(putFilter())).containsExactly("KEEP p.window []");
    assertThat(commit(putEmitter("p.out", "new", "window")))
        .containsExactly("REROUTE p.window [p.out]");
  }

  @Test
  void splitsWindowsThatADestinationLeavesAndAnnouncesItsSiblings() {
    assertThat(commit(putEmitter("q.chart", "chart", "p.window")))
        .containsExactly("REROUTE p.window [q.chart]");

    PlanResult.Plan plan = graph.commit(putEmitter("q.chart", "chart", "p.window:late"));

    assertThat(formatBarriers(plan)).containsExactly("SPLIT p.window<-[p.a, p.b]");
    assertThat(TestGraph.formatGates(plan))
        .containsExactly("p.out<-p.a,p.b", "p.window<-p.a,p.b", "q.chart<-p.a,p.b");
  }

  @Test
  void splitsWindowsThatADestinationJoinsAfterItHasHadTheirRecords() {
    graph.commit(
        putEmitter("p.raw", "raw", "a"),
        putEmitter("p.former", "former", "b"),
        putJunction("p.sum", STATE, "a"));
    assertThat(commit(putEmitter("p.raw", "raw", "window")))
        .containsExactly("SPLIT p.window [p.raw]");
    assertThat(commit(Operation.delete("p.former"))).isEmpty();
    assertThat(commit(putEmitter("p.later", "former", "window")))
        .containsExactly("SPLIT p.window [p.later]");
    assertThat(commit(putJunction("p.sum", STATE, "window")))
        .containsExactly("SPLIT p.window [p.sum]");
  }

  @Test
  void splitsWindowsForAnEditOnTheWayToADestinationWithAnotherPath() {
    graph.commit(putFilter("p.some", 0, "window"), putEmitter("p.out", "old", "some"));
    assertThat(commit(putFilter("p.some", 1, "window"))).containsExactly("KEEP p.window []");
    graph.commit(putEmitter("p.raw", "old", "a"));
    assertThat(commit(putFilter("p.some", 2, "window"))).containsExactly("SPLIT p.window []");
    graph.commit(Operation.delete("p.raw"));
    assertThat(commit(putFilter("p.some", 3, "window"))).containsExactly("SPLIT p.window []");
    assertThat(commit(putFilter("p.some", 4, "window"))).containsExactly("KEEP p.window []");
  }

  @Test
  void keepsWindowsForEachReplacementOfAnEmitterOfOneSink() {
    assertThat(commit(Operation.delete("p.out"), putEmitter("p.next", "old", "window")))
        .containsExactly("KEEP p.window []");
    assertThat(commit(Operation.delete("p.next"), putEmitter("p.out", "old", "window")))
        .containsExactly("KEEP p.window []");
  }

  @Test
  void splitsWindowsWhenALaterJunctionLosesAStatefulStep() {
    graph.commit(putJunction("p.next", WINDOW, "window"));

    assertThat(commit(putJunction("p.next", SORT, "window"))).contains("SPLIT p.window [p.next]");
  }

  @Test
  void releasesSplitWindowsBeforeTheBarrierOnlyForALaterStatefulStep() {
    assertThat(formatBarriers(graph.commit(putJunction("p.sum", STATE, "window"))))
        .containsExactly("KEEP p.window<-[p.a, p.b]");
    assertThat(formatBarriers(graph.commit(putFilter()))).containsExactly("DRAIN p.window<-[p.a]");
  }

  @Test
  void drainsASortOnlyForAnotherStatefulStepBehindIt() {
    commitFilteredSort();
    String filtered = SORT.replace("[", "[{'filter':'size(meter) > 1'},");
    for (Operation edit :
        List.of(
            putFilter("p.sorted", 1, "sort"),
            putEmitter("p.final", "second", "sorted"),
            putEmitter("p.final", "second", "a"),
            putJunction("p.sort", filtered, "a"),
            putJunction("p.sum", STATE, "sorted"),
            putEmitter("p.totals", "totals", "sum"),
            putFilter("p.sorted", 2, "sort"),
            putJunction("p.sort", SORT, "a"),
            putJunction("p.sort", SORT.replace("1m", "2m"), "a"))) {
      assertThat(commit(edit)).as("%s", edit).containsExactly("HOLD p.sort []");
    }
    for (Operation edit :
        List.of(
            putJunction("p.sum", STATE.replace("+ 1", "+ 2"), "sorted"),
            putJunction("p.sum", STATE, "a"),
            putJunction("p.sort", "'steps':[]", "a"))) {
      assertThat(commit(edit)).as("%s", edit).containsExactly("DRAIN p.sort []");
    }
  }

  @Test
  void drainsBothSortsWhenAnIngestorMovesBetweenThemBeforeState() {
    graph.commit(
        put("p.c", INGESTOR),
        put("p.d", INGESTOR),
        put("p.e", INGESTOR),
        putJunction("p.first", SORT, "c", "d"),
        putJunction("p.second", SORT, "e"),
        putFilter("p.both", 0, "first", "second"),
        putJunction("p.sum", STATE, "both"));

    assertThat(commit(putFilter("p.both", 1, "first", "second")))
        .containsExactly("HOLD p.first []", "HOLD p.second []");
    assertThat(commit(putJunction("p.first", SORT, "c"), putJunction("p.second", SORT, "d", "e")))
        .containsExactly("DRAIN p.first []", "DRAIN p.second []");
  }

  @Test
  void startsANewStreamWhenOneIngestorOfASortGetsAnotherKey() {
    String ingestor = INGESTOR.replace("'time':", "'feeder':'string','time':");
    graph.commit(put("p.c", ingestor), put("p.d", ingestor), putJunction("p.sort", SORT, "c", "d"));
    long oldKey = graph.getGraph().getNode("p.sort").nodeKey();

    assertThat(
            commit(
                put("p.feeders", "{'kind':'relay','inputs':['c'],'key':'feeder'}"),
                putJunction("p.sort", SORT, "feeders", "d")))
        .containsExactly("DRAIN p.sort []");
    assertThat(graph.getGraph().getNode("p.sort").getParentKey()).isEqualTo(oldKey);
  }

  @Test
  void startsANewStreamWhenARenamedOrReplacedIngestorOfASortGetsAnotherKey() {
    String ingestor = INGESTOR.replace("'time':", "'feeder':'string','time':");
    graph.commit(put("p.c", ingestor), put("p.d", ingestor), putJunction("p.sort", SORT, "c", "d"));

    assertThat(
            commit(
                Operation.delete("p.c"),
                put("p.e", ingestor),
                putJunction("p.sort", SORT, "e", "d")))
        .containsExactly("HOLD p.sort []");
    assertThat(
            commit(
                Operation.delete("p.e"),
                put("p.f", ingestor),
                put("p.feeders", "{'kind':'relay','inputs':['f'],'key':'feeder'}"),
                putJunction("p.sort", SORT, "feeders", "d")))
        .containsExactly("DRAIN p.sort []");
  }

  @Test
  void holdsASortWhoseIngestorsWithDifferentKeysAreRenamed() {
    String ingestor = INGESTOR.replace("'time':", "'feeder':'string','time':");
    String other = ingestor.replace("'key':'meter'", "'key':'feeder'");
    graph.commit(put("p.c", ingestor), put("p.d", other), putJunction("p.sort", SORT, "c", "d"));

    assertThat(
            commit(
                Operation.delete("p.c"),
                Operation.delete("p.d"),
                put("p.e", "{'renamedFrom':'c'," + ingestor.substring(1)),
                put("p.f", "{'renamedFrom':'d'," + other.substring(1)),
                putJunction("p.sort", SORT, "e", "f")))
        .containsExactly("HOLD p.sort []");
  }

  @Test
  void startsANewStreamWhenARelayGivesASortAnOverwrittenKey() {
    String relay = "{'kind':'relay','inputs':['%s'],'key':'meter'}";
    graph.commit(put("p.c", INGESTOR), putJunction("p.sort", SORT, "c"));

    assertThat(commit(put("p.spread", relay.formatted("c")), putJunction("p.sort", SORT, "spread")))
        .containsExactly("HOLD p.sort []");
    assertThat(
            commit(
                putJunction("p.twice", "'steps':[{'set':{'meter':'meter + meter'}}]", "c"),
                put("p.spread", relay.formatted("twice"))))
        .containsExactly("DRAIN p.sort []");
  }

  @Test
  void splitsWindowsWhoseInputsFromTwoStreamsAreReordered() {
    graph.commit(
        putJunction("p.first", SORT, "a"),
        putJunction("p.second", SORT, "a"),
        putJunction("p.window", WINDOW, "first", "second"));

    assertThat(formatBarriers(graph.commit(putJunction("p.window", WINDOW, "second", "first"))))
        .contains("SPLIT p.window<-[p.first, p.second]");
  }

  @Test
  void drainsASortBeforeALaterWindowSplitsUnlessItsOrderIsObserved() {
    graph.commit(putJunction("p.sort", SORT, "a"), putJunction("p.window", WINDOW, "sort"));

    assertThat(formatBarriers(graph.commit(putEmitter("p.other", "other", "window"))))
        .containsExactly("KEEP p.sort<-[p.a]", "KEEP p.window<-[p.sort]");
    assertThat(formatBarriers(graph.commit(Operation.delete("p.other"))))
        .containsExactly("DRAIN p.sort<-[p.a]", "SPLIT p.window<-[p.sort]");
    graph.commit(putEmitter("p.other", "other", "window"), putEmitter("p.raw", "raw", "sort"));
    assertThat(formatBarriers(graph.commit(Operation.delete("p.other"))))
        .containsExactly("KEEP p.sort<-[p.a]", "SPLIT p.window<-[p.sort]");
    graph.commit(putEmitter("p.other", "other", "window"), putJunction("p.sum", STATE, "window"));
    assertThat(formatBarriers(graph.commit(Operation.delete("p.other"))))
        .containsExactly("DRAIN p.sort<-[p.a]", "DRAIN p.window<-[p.sort]");
  }

  @Test
  void ordersTheBarriersOfSwappedJunctionsByTheOldGraph() {
    graph.commit(putJunction("p.first", SORT, "a"), putJunction("p.second", SORT, "first"));

    assertThat(
            formatBarriers(
                graph.commit(
                    putJunction("p.first", SORT, "second"), putJunction("p.second", SORT, "a"))))
        .containsExactly("DRAIN p.first<-[p.a]", "KEEP p.second<-[p.a, p.first]");
  }

  @Test
  void reportsOnlyAddedPathsThroughAndAroundASort() {
    commitFilteredSort();
    assertThat(commitAndFindBypass(putEmitter("p.raw", "raw", "a"))).isNull();
    assertThat(commitAndFindBypass(putEmitter("p.final", "final", "sorted", "window", "b")))
        .isNull();
    assertThat(commitAndFindBypass(putEmitter("p.raw", "final", "a")))
        .contains("the sink of", "p.sort", "allowReorder");
    assertThat(commitAndFindBypass(putFilter("p.sorted", 1, "sort"))).isNull();
    assertThat(commitAndFindBypass(putJunction("p.sum", STATE, "a", "sort")))
        .contains("the state of p.sum");
  }

  @Test
  void reportsNoKnownBypassAgainAtAnEditOfPartitions() {
    String relay = "{'kind':'relay','inputs':['a'],'key':'meter','partitions':%d}";
    graph.commit(put("p.spread", relay.formatted(2)), putEmitter("p.raw", "raw", "a", "spread"));

    assertThat(commitAndFindBypass(put("p.spread", relay.formatted(3)))).isNull();
  }

  @Test
  void reportsADrainOnlyForADestinationThatStaysSorted() {
    commitFilteredSort();
    graph.commit(putJunction("p.totals", WINDOW, "sorted"), putJunction("p.sum", STATE, "totals"));
    assertThat(commitAndFindInterruption(putFilter("p.sorted", 1, "sort")))
        .contains("drains the sort in p.sort", "the sink of p.final", "allowReorder");
    assertThat(commitAndFindInterruption(putEmitter("p.final", "final", "totals"))).isNull();
    assertThat(commitAndFindInterruption(putFilter("p.sorted", 2, "sort"))).isNull();
    assertThat(commitAndFindInterruption(putEmitter("p.raw", "raw", "sort"))).isNull();
    assertThat(commitAndFindInterruption(putJunction("p.sort", "'steps':[]", "a"))).isNull();
  }

  @Test
  void reportsASinkThatMovesToAnotherSort() {
    commitFilteredSort();
    graph.commit(putJunction("p.other", SORT, "a"));

    assertThat(commitAndFindInterruption(putEmitter("p.final", "moved", "sorted"))).isNull();
    assertThat(commitAndFindInterruption(putEmitter("p.final", "moved", "other")))
        .contains("the sort in p.sort holds", "the sink of p.final");
  }

  private String commitAndFindInterruption(Operation... operations) {
    SortInterruptions.Conflict conflict =
        SortInterruptions.findConflict(
            graph.getGraph(),
            graph.commit(operations),
            Set.of(),
            _ -> List.of(),
            _ -> false,
            _ -> Long.MAX_VALUE);
    return conflict == null ? null : conflict.detail();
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
        .containsExactly("HOLD p.sort []");

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(240L << 20);
  }

  @Test
  void splitsWindowsThatLoseTheirEmitterWhileAnotherIsRedirected() {
    graph.commit(putEmitter("p.raw", "raw", "a"));

    assertThat(commit(Operation.delete("p.out"), putEmitter("p.raw", "new", "a"), REDIRECT))
        .containsExactly("SPLIT p.window [p.out]");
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

    assertThat(commit(putFilter("p.merged", 1, "sort", "a"))).containsExactly("HOLD p.sort []");

    assertThat(
            Duration.ofNanos(
                ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos))
        .isLessThan(Duration.ofSeconds(20));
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
  void splitsWindowsForAMovedSinkUnlessItsBacklogIsRedirected() {
    assertThat(commit(putEmitter("p.out", "second", "window")))
        .containsExactly("SPLIT p.window [p.out]");
    assertThat(commit(putEmitter("p.out", "third", "window"), REDIRECT))
        .containsExactly("REROUTE p.window [p.out]");
  }

  @Test
  void coversKeepWindowsWithThePlanHash() {
    assertThat(((PlanResult.Plan) graph.plan(putFilter(), KEEP)).summary().planHash())
        .isNotEqualTo(((PlanResult.Plan) graph.plan(putFilter())).summary().planHash());
  }

  private String commitAndFindBypass(Operation operation) {
    return SortBypasses.findConflict(graph.getGraph(), graph.commit(operation));
  }

  private List<String> formatBarriers(PlanResult.Plan plan) {
    return plan.summary().streams().stream()
        .map(stream ->
            stream.release()
                + " "
                + stream.node()
                + "<-"
                + stream.inputKeys().stream()
                    .map(key -> plan.graph().getNodeByKey(key).nodeId())
                    .sorted()
                    .toList())
        .toList();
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
