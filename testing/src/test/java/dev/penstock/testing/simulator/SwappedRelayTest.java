package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.StreamNode.createEmitter;
import static dev.penstock.testing.simulator.StreamNode.createIngestor;
import static dev.penstock.testing.simulator.StreamNode.createInputs;
import static dev.penstock.testing.simulator.StreamNode.createJunction;
import static dev.penstock.testing.simulator.StreamNode.createReplicatedRelay;

import com.google.common.collect.Collections2;
import com.google.common.primitives.Ints;
import dev.penstock.simulation.Simulation;
import dev.penstock.testing.simulator.StreamNode.Holder;
import dev.penstock.testing.simulator.StreamNode.Kind;
import dev.penstock.testing.simulator.StreamNode.Logic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Relays change their position on a path while a junction holds records. */
final class SwappedRelayTest {
  private static final int SORT = 10;
  private static final int FIRST_RELAY = 11;
  private static final int SECOND_RELAY = 12;
  private static final int KEYED_RELAY = 13;
  private static final int WINDOW = 14;
  private static final int COUNTER = 15;

  @Test
  void deliversAfterARelayMovesBeforeTheSort() {
    checkGraphs(createChain(SORT, FIRST_RELAY), createChain(FIRST_RELAY, SORT));
  }

  @Test
  void deliversAfterARelayMovesBeforeTheSortInTwoChanges() {
    StreamGraph detached = createChain(SORT);
    detached.nodes.put(FIRST_RELAY, createReplicatedRelay(FIRST_RELAY, createInputs(0)));

    checkGraphs(createChain(SORT, FIRST_RELAY), detached, createChain(FIRST_RELAY, SORT));
  }

  @Test
  void deliversAfterTwoRelaysBehindTheSortAreSwapped() {
    checkGraphs(
        createChain(SORT, FIRST_RELAY, SECOND_RELAY), createChain(SORT, SECOND_RELAY, FIRST_RELAY));
  }

  @Test
  void deliversAfterTwoRelaysLeaveTheSortAndReturnSwapped() {
    checkGraphs(
        createChain(SORT, FIRST_RELAY, SECOND_RELAY),
        createChain(FIRST_RELAY, SECOND_RELAY, SORT),
        createChain(SORT, SECOND_RELAY, FIRST_RELAY));
  }

  /** Each order of two streams becomes each order of all three. */
  @ParameterizedTest
  @MethodSource("listStreamOrders")
  void deliversAfterAStreamIsAddedAmongReorderedOnes(List<Integer> order) {
    for (List<Integer> newOrder : listStreamOrders()) {
      checkGraphs(createChain(order.get(0), order.get(1)), createChain(Ints.toArray(newOrder)));
    }
  }

  @ParameterizedTest
  @CsvSource({"10, WINDOW_4", "10, SORT_4", "13, WINDOW_4", "14, WINDOW_4"})
  void deliversAfterAStatefulJunctionMovesBehindAStreamAndStartsOne(
      int streamIndex, Holder holder) {
    StreamGraph before = createChain(COUNTER, streamIndex);
    StreamGraph after = createChain(streamIndex, COUNTER);
    after.nodes.put(
        COUNTER,
        createJunction(
            COUNTER, createInputs(streamIndex), Logic.EMPTY.withCounter(true).withHolder(holder)));
    // The checker learns the order of a counter's inputs from an emitter that reads it directly.
    before.nodes.put(1001, createEmitter(1001, createInputs(COUNTER), 2));
    after.nodes.put(1001, before.nodes.get(1001));

    checkGraphs(before, after, before);
  }

  static Collection<List<Integer>> listStreamOrders() {
    return Collections2.orderedPermutations(List.of(SORT, KEYED_RELAY, WINDOW));
  }

  /** Sends two readings under each graph. The sort holds the last four. */
  private static void checkGraphs(StreamGraph... graphs) {
    Simulation simulation = new Simulation(1);
    StreamCluster clients =
        new StreamCluster(
            SimulatedCluster.createWithDefaultExecution(simulation, 3), Set.of(), graphs[0]);
    for (int index = 0; index < graphs.length; index++) {
      if (index > 0) {
        clients.applyGraph(graphs[index]);
      }
      CompletableFuture<Void> receipt = new CompletableFuture<>();
      clients.sendSamples(
          "source",
          0,
          List.of(
              new StreamCluster.Sample(0, 2L * index), new StreamCluster.Sample(0, 2L * index + 1)),
          () -> receipt.complete(null));
      simulation.runUntil(receipt::isDone, StreamCluster.CONVERGENCE_TIMEOUT);
      simulation.runFor(Duration.ofSeconds(1));
    }
    clients.releaseAndCheck();
  }

  /** Returns the path from an ingestor through {@code indexes} to an emitter. */
  private static StreamGraph createChain(int... indexes) {
    List<StreamNode> nodes = new ArrayList<>(List.of(createIngestor(0, 1)));
    for (int index : indexes) {
      List<NodeSpec.Input> inputs = createInputs(nodes.getLast().index());
      nodes.add(
          switch (index) {
            case SORT -> createJunction(index, inputs, Logic.EMPTY.withHolder(Holder.SORT_4));
            case WINDOW -> createJunction(index, inputs, Logic.EMPTY.withHolder(Holder.WINDOW_4));
            case COUNTER -> createJunction(index, inputs, Logic.EMPTY.withCounter(true));
            case KEYED_RELAY -> new StreamNode(index, Kind.KEYED_RELAY, inputs, 2, Logic.EMPTY, "");
            default -> createReplicatedRelay(index, inputs);
          });
    }
    nodes.add(createEmitter(1000, createInputs(nodes.getLast().index()), 1));
    return new StreamGraph(nodes);
  }
}
