package dev.penstock.testing.simulator;

import dev.penstock.testing.simulator.StreamGraph.RecordClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** What the clients of a {@link StreamCluster} sent and received. */
final class StreamHistory {
  /** Every window size divides this number. */
  private static final int MASK_SECONDS = 16;

  private static final Pattern COUNT = Pattern.compile("#\\d+");
  private static final Pattern WINDOW_TAG = Pattern.compile("w\\d+/(\\d+)");

  /**
   * An acknowledged record. A meter has at most one in each second of event time.
   *
   * @param minRevision the last revision that was active when the record was first sent
   * @param sendNanos the simulated time at which it was first sent
   */
  record Reading(
      RecordClass recordClass,
      long seconds,
      int sendIndex,
      String id,
      long revision,
      long minRevision,
      long sendNanos) {
    @Override
    public String toString() {
      return "[ingestor=%d, meter=%d, seconds=%d, id=%s, revision=%d]"
          .formatted(recordClass.ingestorIndex(), recordClass.meter(), seconds, id, revision);
    }
  }

  /**
   * A first delivery, and the readings that it contains.
   *
   * @param path the field {@code path} without counts
   * @param windowIndex the last window that the row has passed, or 0
   */
  record Row(RunHistory.Output output, List<Reading> readings, String path, int windowIndex) {
    int getMeter() {
      return readings.getFirst().recordClass.meter();
    }

    boolean isLate() {
      return output.id().contains("/late");
    }

    @Override
    public String toString() {
      return "[nodeId=%s, sink=%d, id=%s, revision=%d, meter=%d, seconds@revision=%s, path=%s, partial=%s, timeMillis=%d]"
          .formatted(
              output.nodeId(),
              output.destination(),
              output.id(),
              output.revision(),
              getMeter(),
              readings.stream().map(reading -> reading.seconds + "@" + reading.revision).toList(),
              output.fields().get("path"),
              output.fields().get("isPartial"),
              output.timeNanos() / 1_000_000);
    }
  }

  /** When a change was first submitted, and the revisions that were then known to be retired. */
  record Submission(long timeNanos, Set<Long> retiredRevisions) {}

  final Set<StreamFeature> features;

  /** The graph of each revision from 0. */
  final List<StreamGraph> graphs = new ArrayList<>(List.of(new StreamGraph(List.of())));

  /** The revisions whose change has {@code keepWindows}. */
  final Set<Long> keepingRevisions = new HashSet<>();

  /** The revisions whose change was refused without {@code allowReorder}. */
  final Set<Long> reorderingRevisions = new HashSet<>();

  final Map<Long, Submission> submissionsByRevision = new HashMap<>();
  final Set<Long> renamingRevisions = new HashSet<>();
  final Map<Long, Integer> redirectedIndexesByRevision = new HashMap<>();

  /** In the send order of each meter. */
  final List<Reading> readings = new ArrayList<>();

  /** From this simulated time on, keys can reach their idle timeout. */
  long idleStartNanos = Long.MAX_VALUE;

  /** When a fault first stepped a clock, in simulated time. */
  long firstClockStepNanos = Long.MAX_VALUE;

  private final Map<Integer, NavigableMap<Long, Reading>> readingsByMeter = new HashMap<>();

  StreamHistory(Set<StreamFeature> features) {
    this.features = features;
  }

  /** The sum of the field {@code mask} counts readings in one octal digit for each second. */
  static long getMask(long seconds) {
    return 1L << (3 * (seconds % MASK_SECONDS));
  }

  StreamGraph getGraph(long revision) {
    return graphs.get((int) revision);
  }

  long getLastRevision() {
    return graphs.size() - 1L;
  }

  /** Returns the revisions up to {@code revision} that can have had a backlog at its change. */
  LongStream streamUnretiredRevisions(long revision) {
    Set<Long> retired = submissionsByRevision.get(revision).retiredRevisions();
    return LongStream.rangeClosed(2, revision).filter(earlier -> !retired.contains(earlier));
  }

  boolean mayBeIdle(Row row) {
    return row.output.timeNanos() >= idleStartNanos
        || (features.contains(StreamFeature.SHORT_IDLE_TIMEOUT)
            && mayHaveHeldFor(row, StreamNode.SHORT_IDLE_TIMEOUT));
  }

  /**
   * Returns whether {@code maxHoldTime} can have released {@code row}, or a newer one before it.
   */
  boolean mayBeOverdue(Row row) {
    return features.contains(StreamFeature.SHORT_HOLD_TIME)
        && (row.output.timeNanos() >= idleStartNanos
            || mayHaveHeldFor(row, StreamNode.SHORT_HOLD_TIME));
  }

  /**
   * Returns whether a reading of {@code row}, or a newer one of its meter, was sent at least {@code
   * duration} before the row's delivery, by any server's clock.
   */
  private boolean mayHaveHeldFor(Row row, Duration duration) {
    long deliveryNanos = row.output.timeNanos();
    return deliveryNanos >= firstClockStepNanos
        || getReadings(row.getMeter()).tailMap(row.readings.getFirst().seconds).values().stream()
            .anyMatch(reading -> deliveryNanos - reading.sendNanos >= duration.toNanos());
  }

  void addReading(Reading reading) {
    readings.add(reading);
    getReadings(reading.recordClass.meter()).put(reading.seconds, reading);
  }

  /** Returns the readings of {@code meter} by event time. */
  NavigableMap<Long, Reading> getReadings(int meter) {
    return readingsByMeter.computeIfAbsent(meter, _ -> new TreeMap<>());
  }

  /** Returns the readings of {@code meter} in the aligned interval that has {@code seconds}. */
  Collection<Reading> getInterval(int meter, long seconds, int sizeSeconds) {
    long startSeconds = seconds - seconds % sizeSeconds;
    return getReadings(meter).subMap(startSeconds, startSeconds + sizeSeconds).values();
  }

  Row decodeOutput(RunHistory.Output output) {
    Map<String, Object> fields = output.fields();
    int meter = ((Long) fields.get("meter")).intValue();
    long remainingMask = (Long) fields.get("mask");
    List<Reading> contents = new ArrayList<>();
    for (Reading reading : getInterval(meter, (Long) fields.get("seconds"), MASK_SECONDS)) {
      while (remainingMask / getMask(reading.seconds) % 8 != 0) {
        remainingMask -= getMask(reading.seconds);
        contents.add(reading);
      }
    }
    if (remainingMask != 0 || contents.isEmpty()) {
      throw new AssertionError(
          "P5: an output has a reading that nobody sent: extraMask=%o in %s"
              .formatted(remainingMask, output));
    }
    String path = COUNT.matcher((String) fields.get("path")).replaceAll("#");
    Matcher window = WINDOW_TAG.matcher(path);
    return new Row(
        output, contents, path, window.lookingAt() ? Integer.parseInt(window.group(1)) : 0);
  }
}
