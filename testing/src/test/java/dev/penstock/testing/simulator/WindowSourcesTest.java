package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.FeederCluster.createIngestor;
import static dev.penstock.testing.simulator.FeederCluster.createRelay;
import static dev.penstock.testing.simulator.FeederCluster.createTotals;
import static dev.penstock.testing.simulator.FeederCluster.findMeter;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a change of its sources does to the wait of a window. */
final class WindowSourcesTest {
  private static final String SORT = "{'sort': {'time': 'time', 'lateness': '1s'}}";

  private final FeederCluster feeder = new FeederCluster();

  @ParameterizedTest
  @CsvSource({"4, 8, false", "4, 8, true", "4, 6, false", "4, 6, true", "4, 5, false"})
  void waitsForTheSuccessorsOfEachPartition(int oldCount, int newCount, boolean failsOver) {
    feeder.startGraph(createMeters(oldCount), createRelay("'a'"), createTotals("'byFeeder'", "1m"));
    List<String> meters =
        IntStream.range(0, oldCount).mapToObj(index -> findMeter(index, 120)).toList();
    meters.forEach(meter -> feeder.sendMinutes("a", meter, 0));
    feeder.applyChange(createMeters(newCount));
    if (failsOver) {
      feeder.restartTotals();
    }
    meters.forEach(meter -> feeder.sendMinutes("a", meter, 1, 2));
    feeder.cluster.simulation.runFor(Duration.ofSeconds(newCount % oldCount == 0 ? 0 : 45));

    assertThat(feeder.awaitWindows()).containsExactly("0 4 false", "1 4 false");
  }

  @ParameterizedTest
  @CsvSource({"byFeeder, renamed", "byFeeder, replaced", "c, renamed", "c, replaced", "c, twice"})
  void waitsForTheSuccessorOfAnIngestor(String input, String edit) {
    boolean isRekeyed = input.equals("byFeeder");
    String key = isRekeyed ? "meter" : "feeder";
    feeder.startGraph(
        createIngestor("a", key, ""),
        createIngestor("b", "feeder", ""),
        isRekeyed ? createRelay("'a'") : createJunction("c", "'a'", ""),
        createTotals("'b', '" + input + "'", "1h"));
    feeder.sendMinutes("a", "m", 0);
    feeder.sendMinutes("b", "m", 0, 1, 2);
    String name = "a";
    for (String newName : edit.equals("twice") ? List.of("x", "y") : List.of("y")) {
      feeder.applyChange(
          Operation.delete("p." + name),
          createIngestor(
              newName, key, edit.equals("replaced") ? "" : ", 'renamedFrom': '" + name + "'"),
          isRekeyed
              ? createRelay("'" + newName + "'")
              : createJunction("c", "'" + newName + "'", ""));
      name = newName;
    }
    feeder.restartTotals();
    feeder.sendMinutes("b", "m", 3);
    assertThat(feeder.awaitWindows()).isEmpty();

    feeder.sendMinutes("y", "m", 1, 2);
    // A key that has sent nothing between two changes may have been elsewhere.
    boolean isPartial = edit.equals("twice");
    assertThat(feeder.awaitWindows()).containsExactly("0 2 " + isPartial, "1 2 " + isPartial);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotWaitForADeletedIngestorAfterAFailover(boolean wasRenamed) {
    feeder.startGraph(
        createMeters(1),
        createIngestor("b", "meter", ""),
        createRelay("'a', 'b'"),
        createTotals("'byFeeder'", "1h"));
    feeder.sendMinutes("a", "m", 0);
    feeder.sendMinutes("b", "m", 0);
    if (wasRenamed) {
      feeder.applyChange(
          Operation.delete("p.b"),
          createIngestor("c", "meter", ", 'renamedFrom': 'b'"),
          createRelay("'a', 'c'"));
    }
    feeder.applyChange(Operation.delete(wasRenamed ? "p.c" : "p.b"), createRelay("'a'"));
    feeder.restartTotals();
    feeder.sendMinutes("a", "m", 1, 2);

    assertThat(feeder.awaitWindows()).containsExactly("0 2 " + wasRenamed, "1 1 " + wasRenamed);
  }

  @Test
  void waitsForOneSuccessorIfTheRelayKeepsTheKey() {
    feeder.startGraph(
        createIngestor("a", "feeder", ", 'partitions': 2"),
        createJunction("clean", "'a'", "{'filter': true}"),
        createRelay("'clean'"),
        createTotals("'byFeeder'", "1h"));
    feeder.sendMinutes("a", "f", 0);
    feeder.applyChange(createIngestor("a", "feeder", ", 'partitions': 3"));
    feeder.sendMinutes("a", "f", 1);

    assertThat(feeder.awaitWindows()).containsExactly("0 1 false");
  }

  @Test
  void followsItsSourcesThroughTheInsertionAndRemovalOfASort() {
    feeder.startGraph(createMeters(1), createRelay("'a'"), createTotals("'byFeeder'", "1h"));
    feeder.sendMinutes("a", "m", 0);
    feeder.applyChange(
        createJunction("sorted", "'byFeeder'", SORT), createTotals("'sorted'", "1h"));
    feeder.sendMinutes("a", "m", 1, 2);
    assertThat(feeder.awaitWindows()).hasSize(2);

    feeder.applyChange(Operation.delete("p.sorted"), createTotals("'byFeeder'", "1h"));
    feeder.sendMinutes("a", "m", 3, 4);
    assertThat(feeder.awaitWindows()).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForTheRowsOfANewlyConnectedWindow(boolean precedesChange) {
    String window = "{'window': {'time': 'time', 'size': '30s', 'idleTimeout': '1h'}}";
    feeder.startGraph(
        createIngestor("a", "feeder", ""),
        createIngestor("b", "feeder", ""),
        createJunction("north", "'a'", window),
        createJunction("south", "'b'", window),
        createTotals("'north'", "2h"));
    feeder.sendMinutes("a", "m", 0, 1);
    if (precedesChange) {
      feeder.sendMinutes("b", "m", 0);
    }
    feeder.applyChange(createTotals("'north', 'south'", "2h"));
    feeder.sendMinutes("b", "m", 0);
    feeder.sendMinutes("a", "m", 2);
    feeder.sendMinutes("b", "m", 1, 2);

    assertThat(feeder.awaitWindows()).singleElement().asString().startsWith("0 2 ");
  }

  private static Operation createMeters(int partitionCount) {
    return createIngestor("a", "meter", ", 'partitions': " + partitionCount);
  }
}
