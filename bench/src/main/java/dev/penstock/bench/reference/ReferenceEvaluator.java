package dev.penstock.bench.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@code outputs(r, N)} for the readings of one ingestor under one revision. It shares no
 * code with the engine. Readings of one key must be evaluated once each, in order. Not thread-safe.
 */
public final class ReferenceEvaluator {
  /** The format under which dead letters are recorded. Their content is not compared. */
  public static final String DEAD_LETTER_FORMAT = "dead-letter";

  private static final int SEQUENCE_SLOT = Readings.SCHEMA.indexOf(Readings.SEQUENCE_FIELD);
  private static final int TIME_SLOT = Readings.SCHEMA.indexOf(Readings.TIME_FIELD);

  /** Where an output is expected, and its {@code _revision}. */
  public record Target(String destination, String format, long revision) {}

  /** Receives the outputs of one reading. */
  @FunctionalInterface
  public interface OutputConsumer {
    /** {@code row} is for {@link #hashRow} and {@link #describeRow}, during this call only. */
    void acceptOutput(int targetIndex, @Nullable Object[] row);
  }

  record Output(@Nullable Object[] row, String route) {}

  private record Edge(Stage source, @Nullable String route) {}

  private static final class Stage {
    final List<Edge> edges = new ArrayList<>();
    final List<Output> outputs = new ArrayList<>();
    @Nullable ReferenceJunction junction;
    @Nullable WindowRevisions windowRevisions;
    long outputRevision;
    int sinkIndex = -1;
    int deadLetterIndex = -1;
  }

  private final Readings readings;
  private final List<String> slotNames;
  private final List<Stage> stages = new ArrayList<>();
  private final List<Target> targets = new ArrayList<>();
  private final List<WindowRevisions> windows = new ArrayList<>();
  private final long revision;

  /** Holds the hash of the reading's id, so that a window has that of its first reading. */
  private final int idSlot;

  private final int[] fieldSlots;
  private final long[] nameHashes;

  /** Compiles the nodes downstream of {@code ingestor}; {@code state} outlives the revision. */
  public ReferenceEvaluator(
      Readings readings, GraphHistory graphs, String ingestor, long revision, KeyedState state) {
    this.readings = readings;
    slotNames = state.getSlotNames();
    this.revision = revision;
    idSlot = assignSlot(ReferenceJunction.STATE_PREFIX + "_id");
    Map<String, Stage> stagesById = new HashMap<>();
    for (NodeVersion node : graphs.listDownstream(ingestor, revision)) {
      Stage stage = new Stage();
      stage.outputRevision = revision;
      for (NodeVersion.Input input : node.inputs()) {
        Stage source = stagesById.get(input.node());
        if (source != null) {
          stage.edges.add(new Edge(source, input.route()));
          stage.outputRevision = source.outputRevision;
        }
      }
      if (node.hasKind("emitter")) {
        stage.sinkIndex = addTarget(node.getDestination(), node.getFormat(), stage);
      } else if (node.hasKind("junction")) {
        stage.junction =
            new ReferenceJunction(node, this::assignSlot, state, TariffTables::getText);
      }
      if (stage.junction != null || node.isolatesRejected()) {
        stage.deadLetterIndex =
            addTarget(
                NodeVersion.formatDeadLetterDestination(node.id()), DEAD_LETTER_FORMAT, stage);
      }
      if (node.hasWindow()) {
        stage.windowRevisions = graphs.getWindowRevisions(node);
        stage.outputRevision = stage.windowRevisions.getOutputRevision(revision);
        windows.add(stage.windowRevisions);
      }
      stagesById.put(node.id(), stage);
      stages.add(stage);
    }
    nameHashes = slotNames.stream().mapToLong(Hashes::hashName).toArray();
    fieldSlots =
        IntStream.range(0, slotNames.size())
            .filter(slot -> !slotNames.get(slot).startsWith(ReferenceJunction.STATE_PREFIX))
            .toArray();
  }

  /** Returns whether the sink of an emitter with {@code onReject: deadLetter} must reject it. */
  public static boolean isRejected(long sequence) {
    return sequence % 1009 == 1008;
  }

  public List<Target> getTargets() {
    return targets;
  }

  /** Passes every output of one reading to {@code consumer}. */
  public void evaluateReading(
      int site, long sequence, long scheduledNanos, long idHash, OutputConsumer consumer) {
    @Nullable Object[] reading = new Object[nameHashes.length];
    readings.fillRow(site, sequence, scheduledNanos, reading);
    reading[idSlot] = idHash;
    if (!stages.isEmpty()) {
      stages.getFirst().outputs.add(new Output(reading, ""));
    }
    propagateOutputs(readings.getKeyNumber(site, sequence), consumer);
  }

  /** Returns the first revision after {@code fromRevision} that has split a window, or else 0. */
  public long findSplit(long fromRevision) {
    long first = 0;
    for (WindowRevisions window : windows) {
      long split = window.findSplit(fromRevision, first == 0 ? revision : first);
      first = split == 0 ? first : split;
    }
    return first;
  }

  /** Passes the parts of one key's windows that the next revision splits to {@code consumer}. */
  public void splitWindows(int site, int keyIndex, OutputConsumer consumer) {
    long key = readings.getFirstKeyNumber(site) + keyIndex;
    for (Stage stage : stages) {
      if (stage.junction != null
          && stage.windowRevisions != null
          && stage.windowRevisions.findSplit(revision, revision + 1) != 0) {
        stage.outputs.addAll(stage.junction.splitWindow(key, nameHashes.length));
      }
    }
    propagateOutputs(key, consumer);
  }

  private void propagateOutputs(long key, OutputConsumer consumer) {
    for (Stage stage : stages) {
      for (Edge edge : stage.edges) {
        for (Output input : edge.source.outputs) {
          if (edge.route != null && !edge.route.equals(input.route)) {
            continue;
          }
          if (stage.junction != null) {
            applyJunction(stage, stage.junction, input.row, key, consumer);
          } else if (stage.sinkIndex < 0) {
            stage.outputs.add(input);
          } else {
            boolean isDeadLetter = stage.deadLetterIndex >= 0 && isRejected(getSequence(input.row));
            consumer.acceptOutput(
                isDeadLetter ? stage.deadLetterIndex : stage.sinkIndex, input.row);
          }
        }
      }
    }
    stages.forEach(stage -> stage.outputs.clear());
  }

  public long getIdHash(@Nullable Object[] row) {
    return (Long) Objects.requireNonNull(row[idSlot]);
  }

  /** Returns the {@code seq} field of an output. For a window it is that of its first reading. */
  public static long getSequence(@Nullable Object[] row) {
    return (Long) Objects.requireNonNull(row[SEQUENCE_SLOT], Readings.SEQUENCE_FIELD);
  }

  public static long getScheduledNanos(@Nullable Object[] row) {
    return (Long) Objects.requireNonNull(row[TIME_SLOT], Readings.TIME_FIELD);
  }

  /** Returns the content hash of an output. */
  public long hashRow(@Nullable Object[] row) {
    long hash = 0;
    for (int slot : fieldSlots) {
      Object value = row[slot];
      if (value != null) {
        hash += Hashes.hashField(nameHashes[slot], Hashes.hashValue(value));
      }
    }
    return hash;
  }

  /** Returns the non-null fields of an output by name. */
  public Map<String, Object> describeRow(@Nullable Object[] row) {
    Map<String, Object> fields = new LinkedHashMap<>();
    for (int slot : fieldSlots) {
      Object value = row[slot];
      if (value != null) {
        fields.put(slotNames.get(slot), value);
      }
    }
    return fields;
  }

  private static void applyJunction(
      Stage stage,
      ReferenceJunction junction,
      @Nullable Object[] input,
      long key,
      OutputConsumer consumer) {
    try {
      stage.outputs.addAll(junction.processRow(input.clone(), key));
    } catch (Expression.Failure _) {
      consumer.acceptOutput(stage.deadLetterIndex, input);
    }
  }

  private int addTarget(String destination, String format, Stage stage) {
    targets.add(new Target(destination, format, stage.outputRevision));
    return targets.size() - 1;
  }

  private int assignSlot(String name) {
    if (!slotNames.contains(name)) {
      slotNames.add(name);
    }
    return slotNames.indexOf(name);
  }
}
