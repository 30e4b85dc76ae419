package dev.penstock.testing.simulator;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * An optional part of a {@link StreamRun}. Each seed enables a random subset, and {@code
 * -Dsimulation.features=A,B} fixes it.
 */
enum StreamFeature {
  /** The whole fault model, and stalled sinks. */
  FAULTS(60),
  WINDOWS(70),
  SORTS(60),
  /** Junctions count the records of each key. */
  COUNTERS(50),
  /** A key's event times are permuted within the lateness. */
  DISORDER(50),
  /** Each key arrives through all ingestors. Clocks do not step, so every record is punctual. */
  SHARED_KEYS(25),
  /** Filters and routes divide the records of one key. */
  RECORD_SELECTION(30),
  /** Filters and routes select among the outputs of windows. */
  WINDOW_SELECTION(30),
  /** Changes have {@code keepWindows}. */
  KEPT_WINDOWS(20),
  /** Every window has {@code onChange: keep}. */
  KEEPING_STEPS(5),
  /** Sorts reach their {@code maxHoldTime} during the load. */
  SHORT_HOLD_TIME(15),
  /** Edits of a junction add and remove a field. */
  SCHEMA_EDITS(30),
  /** Keys become idle during the load. */
  SHORT_IDLE_TIMEOUT(15),
  /** Changes rename nodes with {@code renamedFrom}. */
  RENAMES(25),
  /** Changes move sinks to other addresses with {@code redirectBacklog}. */
  REDIRECTS(25),
  /** Changes replace ingestors while their sources are idle. */
  INGESTOR_REPLACEMENT(25),
  /**
   * Relays shuffle the records by their key. {@link StreamRun#runSeedWithKeyedRelays} and half of
   * the runs with {@link #SWAPS} have it.
   */
  KEYED_RELAYS(0),
  /** Sinks have a {@code rollAfter}. Only {@link StreamRun#runSeedWithRollingSinks} has it. */
  ROLLING_SINKS(0),
  /**
   * Changes swap two nodes, insert a holder between them, reverse edges and reorder inputs, among
   * more replicated relays. Only {@link StreamRun#runSeedWithSwaps} has it.
   */
  SWAPS(0),
  /** Operators pause and resume emitters and junctions. */
  PAUSES(30),
  /** Junctions and relays have a small {@code maxBacklog}. */
  SMALL_BACKLOGS(20);

  private final int percentage;

  StreamFeature(int percentage) {
    this.percentage = percentage;
  }

  static Set<StreamFeature> pickFeatures(RandomGenerator random) {
    Set<StreamFeature> features = EnumSet.allOf(StreamFeature.class);
    features.removeIf(
        feature -> feature.percentage == 0 || random.nextInt(100) >= feature.percentage);
    String names = System.getProperty("simulation.features");
    if (names != null) {
      features.clear();
      Arrays.stream(names.split(",")).map(StreamFeature::valueOf).forEach(features::add);
    }
    if (!features.contains(SORTS)) {
      features.add(WINDOWS);
    }
    if (features.contains(SORTS) && features.contains(DISORDER)) {
      // A sort fails the predecessors of a record that it has released because the key was idle.
      features.remove(SHORT_IDLE_TIMEOUT);
    }
    if (features.contains(KEPT_WINDOWS) || features.contains(KEEPING_STEPS)) {
      // keepWindows is refused if the required fields of a window's input change.
      features.remove(SCHEMA_EDITS);
    }
    if (features.contains(PAUSES)) {
      // A resume would miss a renamed node.
      features.remove(RENAMES);
    }
    return features;
  }
}
