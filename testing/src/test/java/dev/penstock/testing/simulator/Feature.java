package dev.penstock.testing.simulator;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * An optional part of a generated run. Each seed enables a random subset, so that some runs combine
 * many features and others concentrate on a few. {@code -Dsimulation.features=A,B} fixes the set.
 */
enum Feature {
  /** Emitters share destinations, and return to earlier ones. */
  SHARED_SINKS(2),
  /** Relays, junctions and emitters read windows, together with any other input. */
  WINDOW_CONSUMERS(2),
  /** Changes add, remove, rename and reset stateful steps. */
  STATE_EDITS(2),
  /** Changes have {@code keepWindows}. */
  KEPT_WINDOWS(2),
  /** Changes rename nodes with {@code renamedFrom}, and rename them back. */
  RENAMES(2),
  /** Changes delete a node and put it again. */
  NODE_REPLACEMENT(2),
  /** Changes replace, rename and restore ingestors, whose sources continue with the same keys. */
  INGESTOR_REPLACEMENT(2),
  /** A source repeats its last request after its ingestor was replaced or restored. */
  LATE_RETRIES(2),
  /** Operators redirect and discard backlogs. */
  REPAIRS(2),
  /** Changes that move emitters have {@code redirectBacklog}. */
  REDIRECTING_CHANGES(2),
  /** Some former destinations stay stalled until all others have received everything. */
  DEAD_SINKS(3),
  /** Relays and junctions have a small {@code maxBacklog}, so a stalled sink makes them lag. */
  SMALL_BACKLOGS(3),
  /** Operators pause and resume emitters and junctions. */
  PAUSES(2),
  /** Operators reprocess the backlogs of emitters. */
  REPROCESSING(3),
  /** Some junctions have a {@code sort} instead of a window. */
  SORTS(2),
  /** Changes replace ingestors whose sources have requests in flight. */
  REPLACEMENT_UNDER_LOAD(2),
  /** Most new partition counts are edits instead of replacements. Only a run's kind enables it. */
  REPARTITIONING(0),
  /** One input passes a fan-out of about 100 under several batchings. Such a run is costly. */
  WIDE_FAN_OUT(100),
  /** The run has an {@link Overload} instead of random changes and faults. */
  OVERLOAD(50),
  /** One server stays slow instead of random faults; see {@link LastingFaults}. */
  SLOW_SERVER(25),
  /** A zone stays down instead of random changes and faults; see {@link LastingFaults}. */
  ZONE_OUTAGE(50);

  private final int seedsPerUse;

  Feature(int seedsPerUse) {
    this.seedsPerUse = seedsPerUse;
  }

  static Set<Feature> pickFeatures(RandomGenerator random) {
    Set<Feature> features = EnumSet.noneOf(Feature.class);
    for (Feature feature : values()) {
      if (feature.seedsPerUse > 0 && random.nextInt(feature.seedsPerUse) == 0) {
        features.add(feature);
      }
    }
    if (features.contains(DEAD_SINKS)) {
      // A full backlog may delay the other sinks.
      features.remove(SMALL_BACKLOGS);
    }
    String names = System.getProperty("simulation.features");
    if (names != null) {
      features.clear();
      Arrays.stream(names.split(","))
          .filter(name -> !name.isEmpty())
          .forEach(name -> features.add(valueOf(name)));
    }
    for (Feature exclusive : List.of(WIDE_FAN_OUT, OVERLOAD, SLOW_SERVER, ZONE_OUTAGE)) {
      if (features.contains(exclusive)) {
        return EnumSet.of(exclusive);
      }
    }
    return features;
  }
}
