package dev.penstock.testing.simulator;

import dev.penstock.control.api.ChangeView;
import dev.penstock.core.data.RecordFailure;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** What the sources, sinks and operators of one run sent and received. */
final class RunHistory {
  /** A record of one source. {@code id} is empty until it is acknowledged. */
  static final class Reading {
    final int ingestorIndex;
    final String key;
    final long sequence;
    final long value;
    final long firstSendNanos;
    String id = "";
    long revision;

    Reading(int ingestorIndex, String key, long sequence, long value, long firstSendNanos) {
      this.ingestorIndex = ingestorIndex;
      this.key = key;
      this.sequence = sequence;
      this.value = value;
      this.firstSendNanos = firstSendNanos;
    }
  }

  /** One row as a sink received it, and whether the sink rejected it. */
  record Output(
      String nodeId,
      int destination,
      String id,
      long revision,
      String format,
      Map<String, Object> fields,
      long timeNanos,
      boolean isRejected) {
    /** Returns the index of the window that emitted the row, or 0 for a reading. */
    int getWindowIndex() {
      return fields.get("windowIndex") instanceof Long index ? index.intValue() : 0;
    }

    @Override
    public String toString() {
      return "[nodeId=%s, destination=%d, id=%s, revision=%d, format=%s, timeMillis=%d, %s]"
          .formatted(nodeId, destination, id, revision, format, timeNanos / 1_000_000, fields)
          .replaceAll("x{100,}", "x...");
    }
  }

  /** A delivery as an emitter passed it to its sink connection. */
  record Submission(String nodeId, long timeNanos, long connectionAgeNanos, boolean isPermitted) {}

  /** A committed change. */
  record Change(ChangeSpec spec, ChangeView view, long submitNanos, long activeNanos) {}

  /**
   * A committed command or change that takes the segments that closed at or before {@code
   * beforeRevision} from their destination.
   *
   * @param destination the new destination, or {@link #DISCARDED}
   * @param isAccepted whether it certainly applies to every node that has had the index
   * @param keepsOrder false for a discard, and for a command with {@code allowReorder}
   * @param isChange true for a change with {@code redirectBacklog}
   */
  record Repair(
      int emitterIndex,
      long beforeRevision,
      int destination,
      long submitNanos,
      long answerNanos,
      boolean isAccepted,
      boolean keepsOrder,
      boolean isChange) {
    static final int DISCARDED = -1;
  }

  /**
   * A committed reprocess at {@code revision} of a backlog that starts at {@code firstRevision}.
   *
   * @param mixesRevisions whether it was refused without {@code allowMixedRevisions}
   */
  record Reprocess(
      int emitterIndex,
      long firstRevision,
      long revision,
      long submitNanos,
      boolean mixesRevisions) {}

  /**
   * A pause that was certainly in force from {@code startNanos} to {@code endNanos}.
   *
   * @param revision the revision in which the operator saw the node
   */
  record Pause(NodeSpec node, long revision, long startNanos, long endNanos) {}

  /** In send order. */
  final List<Reading> readings = new ArrayList<>();

  /** In arrival order, duplicates included. */
  final List<Output> outputs = new ArrayList<>();

  /** The indexes in {@link #outputs} of the replayed and reprocessed ones. */
  final BitSet correctionIndexes = new BitSet();

  /** Whether three in four destinations have a {@code rollAfter}. */
  boolean hasRollingSinks;

  final TreeMap<Long, Change> changes = new TreeMap<>();
  final List<Repair> repairs = new ArrayList<>();
  final List<Reprocess> reprocesses = new ArrayList<>();
  Consumer<Submission> submissionListener = _ -> {};
  int openedSinkCount;
  int closedSinkCount;
  final FenceChecker fences = new FenceChecker();
  final List<Pause> pauses = new ArrayList<>();
  final Map<Integer, List<RecordFailure>> deadLetters = new TreeMap<>();

  /** Returns the graph of each revision from 0, up to the first that no operator has heard of. */
  @SuppressWarnings("NonApiType") // Callers need the order, and copy the maps.
  List<TreeMap<Integer, NodeSpec>> getGraphs() {
    List<TreeMap<Integer, NodeSpec>> graphs = new ArrayList<>();
    graphs.add(new TreeMap<>());
    while (changes.containsKey((long) graphs.size())) {
      TreeMap<Integer, NodeSpec> graph = new TreeMap<>(graphs.getLast());
      changes
          .get((long) graphs.size())
          .spec()
          .edits()
          .forEach((index, node) -> graph.compute(index, (_, _) -> node));
      graphs.add(graph);
    }
    return graphs;
  }
}
