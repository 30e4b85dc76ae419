package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.StreamNode.createEmitter;
import static dev.penstock.testing.simulator.StreamNode.createInputs;
import static dev.penstock.testing.simulator.StreamNode.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.simulation.Simulation;
import dev.penstock.testing.simulator.NodeSpec.Input;
import dev.penstock.testing.simulator.StreamHistory.Row;
import dev.penstock.testing.simulator.StreamNode.Holder;
import dev.penstock.testing.simulator.StreamNode.Selector;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that rewire a window or a sort while it holds readings of one meter. */
final class HeldRecordRewiringTest {
  private static final StreamNode METERS = StreamNode.createIngestor(0, 2);
  private static final StreamNode.Logic WINDOW =
      StreamNode.Logic.EMPTY.withHolder(Holder.WINDOW_16);
  private static final StreamNode ENERGY = createJunction(12, createInputs(METERS.index()), WINDOW);
  private static final StreamNode NEW_ENERGY = createJunction(15, ENERGY.inputs(), WINDOW);
  private static final StreamNode SORTED =
      createJunction(12, ENERGY.inputs(), StreamNode.Logic.EMPTY.withHolder(Holder.SORT_9));
  private static final int BILLING_SINK = 1;
  private static final int OTHER_SINK = 2;

  private final SimulatedCluster servers = new SimulatedCluster(new Simulation(1), 3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversOpenWindowsToTheirReroutedEmitter(boolean readsIngestor) {
    StreamCluster cluster = startCluster(ENERGY, createBilling(ENERGY));
    sendReadings(cluster, LongStream.range(0, 10));

    cluster.applyGraph(
        createGraph(ENERGY, NEW_ENERGY, createBilling(readsIngestor ? METERS : NEW_ENERGY)));
    sendReadings(cluster, LongStream.range(10, 15));
    cluster.releaseAndCheck();

    assertThat(countReadings(cluster, BILLING_SINK))
        .isEqualTo(readsIngestor ? List.of(10, 1, 1, 1, 1, 1) : List.of(10, 5));
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 36})
  void splitsWindowsWhenEitherEmitterOfASharedSinkIsRerouted(int emitterIndex) {
    StreamNode.Logic routing = StreamNode.Logic.EMPTY.withRoute(Selector.LOW_METERS);
    StreamNode windowRouter = createJunction(18, createInputs(ENERGY.index()), routing);
    StreamNode recordRouter = createJunction(21, ENERGY.inputs(), routing);
    StreamNode sibling =
        createEmitter(33, List.of(new Input(18, NodeSpec.DEFAULT_ROUTE)), BILLING_SINK);
    StreamNode emitter =
        createEmitter(emitterIndex, List.of(new Input(18, NodeSpec.SELECTED_ROUTE)), BILLING_SINK);
    StreamCluster cluster = startCluster(ENERGY, windowRouter, recordRouter, sibling, emitter);
    sendReadings(cluster, LongStream.range(0, 10));
    cluster.applyGraph(
        createGraph(
            ENERGY,
            windowRouter,
            recordRouter,
            sibling,
            emitter.withInputs(List.of(new Input(21, NodeSpec.SELECTED_ROUTE)))));
    sendReadings(cluster, LongStream.of(10));

    cluster.releaseAndCheck();
    assertThat(countReadings(cluster, BILLING_SINK)).containsExactly(10, 1);
  }

  @Test
  void splitsWindowsForASinkThatWasRedirectedAfterItHadTheirRecords() {
    StreamNode otherMeters = StreamNode.createIngestor(3, 1);
    StreamCluster cluster =
        startCluster(otherMeters, ENERGY, createOther(ENERGY), createBilling(METERS));
    sendReadings(cluster, LongStream.range(0, 2));
    cluster.applyGraph(
        createGraph(otherMeters, ENERGY, createOther(ENERGY), createBilling(otherMeters)));
    cluster.submitRedirect(createBilling(otherMeters), () -> {});
    servers.simulation.runFor(Duration.ofSeconds(5));
    cluster.applyGraph(
        createGraph(otherMeters, ENERGY, createOther(ENERGY), createBilling(ENERGY)));
    sendReadings(cluster, LongStream.range(2, 5));

    cluster.releaseAndCheck();
    assertThat(countReadings(cluster, BILLING_SINK)).containsExactly(1, 1, 3);
  }

  @Test
  void keepsWindowsWhenASinkWithTwoPathsIsRedirected() {
    StreamGraph graph = createCanary(Selector.LOW_METERS);
    StreamCluster cluster = new StreamCluster(servers, Set.of(), graph);
    sendReadings(cluster, LongStream.range(0, 2));
    for (int redirectCount = 0; redirectCount < 2; redirectCount++) {
      cluster.submitRedirect(graph.nodes.lastEntry().getValue(), () -> {});
      servers.simulation.runFor(Duration.ofSeconds(5));
    }
    sendReadings(cluster, LongStream.range(2, 5));

    cluster.releaseAndCheck();
    assertThat(countReadings(cluster, BILLING_SINK)).containsExactly(5);
  }

  @Test
  void splitsANewLaterWindowForASinkThatHasHadTheRecordsOfTheEarlierOne() {
    StreamCluster cluster = startCluster(ENERGY, createOther(ENERGY), createBilling(METERS));
    sendReadings(cluster, LongStream.range(0, 2));
    StreamNode later = NEW_ENERGY.withInputs(createInputs(ENERGY.index()));
    cluster.applyGraph(createGraph(ENERGY, createOther(ENERGY), later));
    cluster.applyGraph(createGraph(ENERGY, createOther(ENERGY), later, createBilling(later)));
    sendReadings(cluster, LongStream.range(2, 5));

    cluster.releaseAndCheck();
    assertThat(countReadings(cluster, BILLING_SINK)).containsExactly(1, 1, 3);
  }

  @Test
  void marksAWindowPartialIfItsRecordsMoveWhileTheIngestorIsReplaced() {
    StreamCluster cluster = new StreamCluster(servers, Set.of(), createCanary(Selector.ODD_TIMES));
    sendReadings(cluster, LongStream.of(15, 16));
    StreamGraph graph = createCanary(Selector.LOW_METERS);
    graph.nodes.put(METERS.index(), StreamNode.createIngestor(METERS.index(), 3));
    cluster.applyGraph(graph);
    sendReadings(cluster, LongStream.range(17, 40));

    cluster.releaseAndCheck();
    assertThat(listValues(cluster, BILLING_SINK, "isPartial")).containsOnly(true);
  }

  @Test
  void keepsSortingWhenAnEmitterOfAnotherPipelineJoins() {
    StreamCluster cluster = startCluster(SORTED, createBilling(SORTED), createOther(METERS));
    sendReadings(cluster, LongStream.of(1, 3, 5));

    cluster.applyGraph(createGraph(SORTED, createBilling(SORTED), createOther(SORTED)));
    sendReadings(cluster, LongStream.of(4, 2, 0));
    cluster.releaseAndCheck();

    assertThat(listValues(cluster, BILLING_SINK, "seconds"))
        .containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
    assertThat(listValues(cluster, OTHER_SINK, "seconds")).containsExactly(1L, 3L, 5L, 0L, 2L, 4L);
  }

  @Test
  void countsEachReadingOnceWhenARunningWindowIsPromoted() {
    StreamCluster cluster =
        startCluster(ENERGY, createBilling(ENERGY), NEW_ENERGY, createOther(NEW_ENERGY));
    sendReadings(cluster, LongStream.range(0, 10));

    cluster.applyGraph(createGraph(NEW_ENERGY, createBilling(NEW_ENERGY), createOther(NEW_ENERGY)));
    sendReadings(cluster, LongStream.range(10, 15));
    cluster.releaseAndCheck();

    assertThat(countReadings(cluster, BILLING_SINK)).containsExactly(10, 5);
  }

  @Test
  void marksBothPartsOfAKeyThatMovesToACanaryWindow() {
    StreamCluster cluster =
        new StreamCluster(servers, Set.of(), createCanary(Selector.FIRST_METER));
    sendReadings(cluster, LongStream.range(0, 10));

    cluster.applyGraph(createCanary(Selector.LOW_METERS));
    sendReadings(cluster, LongStream.range(10, 24));
    cluster.releaseAndCheck();

    assertThat(countReadings(cluster, BILLING_SINK)).containsExactly(10, 6, 8);
    assertThat(listValues(cluster, BILLING_SINK, "isPartial")).containsOnly(true);
  }

  @Test
  void countsEachReadingOnceWhenStateMovesBehindARunningSort() {
    StreamNode totals =
        createJunction(18, ENERGY.inputs(), StreamNode.Logic.EMPTY.withCounter(true));
    StreamCluster cluster =
        startCluster(SORTED, createOther(SORTED), totals, createBilling(totals));
    sendReadings(cluster, LongStream.range(0, 10));
    int newSink = 3;

    cluster.applyGraph(
        createGraph(
            SORTED,
            createOther(SORTED),
            totals.withInputs(createInputs(SORTED.index())),
            createBilling(totals).withSink(newSink)));
    sendReadings(cluster, LongStream.range(10, 15));
    cluster.releaseAndCheck();

    assertThat(listValues(cluster, newSink, "path"))
        .hasSize(5)
        .endsWith(SORTED.getTag() + totals.getTag() + 15);
  }

  @Test
  void completesTheWindowsOfABackfillIntoANewPipeline() {
    StreamCluster cluster = startCluster(ENERGY, createBilling(ENERGY));

    sendReadings(cluster, LongStream.range(0, 40));
    cluster.releaseAndCheck();

    assertThat(listValues(cluster, BILLING_SINK, "isPartial")).containsExactly(false, false, true);
  }

  private StreamCluster startCluster(StreamNode... nodes) {
    return new StreamCluster(servers, Set.of(), createGraph(nodes));
  }

  private static StreamGraph createGraph(StreamNode... nodes) {
    return new StreamGraph(Stream.concat(Stream.of(METERS), Stream.of(nodes)).toList());
  }

  private static StreamGraph createCanary(Selector selector) {
    StreamNode router =
        createJunction(10, ENERGY.inputs(), StreamNode.Logic.EMPTY.withRoute(selector));
    return createGraph(
        router,
        ENERGY.withInputs(List.of(new Input(router.index(), NodeSpec.DEFAULT_ROUTE))),
        NEW_ENERGY.withInputs(List.of(new Input(router.index(), NodeSpec.SELECTED_ROUTE))),
        createBilling(ENERGY).withInputs(createInputs(ENERGY.index(), NEW_ENERGY.index())));
  }

  /** The index selects the pipeline of the ingestor and the junctions. */
  private static StreamNode createBilling(StreamNode input) {
    return createEmitter(30, createInputs(input.index()), BILLING_SINK);
  }

  private static StreamNode createOther(StreamNode input) {
    return createEmitter(31, createInputs(input.index()), OTHER_SINK);
  }

  private void sendReadings(StreamCluster cluster, LongStream seconds) {
    int readingCount = cluster.history.readings.size();
    cluster.sendSamples(
        "source",
        METERS.index(),
        seconds.mapToObj(time -> new StreamCluster.Sample(1, time)).toList(),
        () -> {});
    servers.simulation.runUntil(
        () -> cluster.history.readings.size() > readingCount, StreamCluster.CONVERGENCE_TIMEOUT);
  }

  private Stream<Row> streamRows(StreamCluster cluster, int sink) {
    Set<String> ids = new HashSet<>();
    return servers.history.outputs.stream()
        .filter(output -> StreamNames.getSink(output) == sink && ids.add(output.id()))
        .map(cluster.history::decodeOutput);
  }

  private List<Integer> countReadings(StreamCluster cluster, int sink) {
    return streamRows(cluster, sink).map(row -> row.readings().size()).toList();
  }

  private List<Object> listValues(StreamCluster cluster, int sink, String fieldName) {
    return streamRows(cluster, sink).map(row -> row.output().fields().get(fieldName)).toList();
  }
}
