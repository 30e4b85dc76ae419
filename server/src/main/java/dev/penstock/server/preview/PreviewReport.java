package dev.penstock.server.preview;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.format.JsonText;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.FailedRecords;
import dev.penstock.operator.Junction;
import dev.penstock.operator.WorkMeter;
import dev.penstock.server.response.Documents;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * Compares what the current graph and a candidate make of the same records. Confined to one thread.
 */
final class PreviewReport {
  private static final int MAX_SAMPLE_COUNT = 3;

  private static final long MAX_OUTCOME_BYTES = 48 << 20;

  /** A smaller loss can be an accident of the sample. */
  private static final int MIN_LARGE_DROP_COUNT = 20;

  private static final double MAX_OUTPUT_DROP = 0.5;

  /** A row is compared as text in a map. */
  private static final int ROW_OVERHEAD_BYTES = 200;

  /** What one version of the graph makes of one ingestor's records, by node id. */
  static final class Outcome {
    private final Map<String, List<Records>> outputs = new TreeMap<>();
    private final Map<String, List<RecordFailure>> failures = new TreeMap<>();

    private final Map<Long, String> nodeIdsByKey = new TreeMap<>();
    private long heldBytes;

    /**
     * Adds the outputs of the emitters among {@code nodes}, and the failures of all.
     *
     * @throws WorkMeter.StoppedException if they are too large to compare
     */
    void addOutputs(List<FlowNode> nodes, Map<Long, Junction.Output> outputsByKey) {
      for (FlowNode node : nodes) {
        nodeIdsByKey.put(node.nodeKey(), node.nodeId());
        Junction.Output output = outputsByKey.get(node.nodeKey());
        if (node.kind() == NodeKind.EMITTER) {
          List<Records> parts = outputs.computeIfAbsent(node.nodeId(), _ -> new ArrayList<>());
          if (output != null) {
            parts.add(output.records());
            addHeldBytes(output.records().getSizeBytes(), output.records().getRowCount());
          }
        } else if (output != null && !output.failures().isEmpty()) {
          addHeldBytes(
              FailedRecords.estimateSizeBytes(output.failures()), output.failures().size());
          failures.computeIfAbsent(node.nodeId(), _ -> new ArrayList<>()).addAll(output.failures());
        }
      }
    }

    /** Gives each node the id that it has in {@code later}. */
    private void applyRenames(Outcome later) {
      nodeIdsByKey.forEach((key, oldId) -> {
        String newId = later.nodeIdsByKey.getOrDefault(key, oldId);
        Optional.ofNullable(outputs.remove(oldId)).ifPresent(parts -> outputs.put(newId, parts));
        Optional.ofNullable(failures.remove(oldId))
            .ifPresent(failed -> failures.put(newId, failed));
      });
    }

    private void addHeldBytes(long sizeBytes, int rowCount) {
      heldBytes += sizeBytes + (long) ROW_OVERHEAD_BYTES * rowCount;
      if (heldBytes > MAX_OUTCOME_BYTES) {
        throw new WorkMeter.StoppedException();
      }
    }

    private Map<String, String> formatRows(String emitterId) {
      Map<String, String> rows = new LinkedHashMap<>();
      for (Records records : outputs.getOrDefault(emitterId, List.of())) {
        for (int row = 0; row < records.getRowCount(); row++) {
          rows.put(records.getId(row), JsonText.formatRow(records.batch(), row));
        }
      }
      return rows;
    }
  }

  private static final class SinkCounts {
    final ArrayNode samples = Documents.createObject().arrayNode();
    final Set<String> newIngestorIds = new TreeSet<>();
    int flowCount;
    long beforeCount;
    long afterCount;
    long addedCount;
    long droppedCount;
    long changedCount;

    /** The part of {@code beforeCount} whose ingestors will still reach the emitter. */
    long connectedBeforeCount;
  }

  private static final class ErrorCounts {
    final List<RecordFailure> samples = new ArrayList<>();
    long beforeCount;
    long afterCount;
    long newCount;
  }

  private final Map<String, Integer> flowCountsByEmitter;
  private final Predicate<String> isVisible;
  private final Map<String, SinkCounts> sinks = new TreeMap<>();
  private final Map<String, ErrorCounts> errors = new TreeMap<>();
  private final Set<String> refusingIngestorIds = new HashSet<>();

  /** Creates a report with samples only of the node ids that {@code isVisible} accepts. */
  PreviewReport(Map<String, Integer> flowCountsByEmitter, Predicate<String> isVisible) {
    this.flowCountsByEmitter = flowCountsByEmitter;
    this.isVisible = isVisible;
  }

  /** Adds an ingestor that has no records yet, so that what its sinks will receive is unknown. */
  void addNewIngestor(String ingestorId, Outcome outcome) {
    outcome
        .outputs
        .keySet()
        .forEach(emitterId ->
            sinks.computeIfAbsent(emitterId, _ -> new SinkCounts()).newIngestorIds.add(ingestorId));
  }

  /** Adds a recent record that does not fit its ingestor's new schema. */
  void addRefusedRecord(String ingestorId, RecordFailure failure) {
    refusingIngestorIds.add(ingestorId);
    ErrorCounts counts = errors.computeIfAbsent(ingestorId, _ -> new ErrorCounts());
    counts.afterCount++;
    addNewFailure(ingestorId, counts, failure);
  }

  private void addNewFailure(String nodeId, ErrorCounts counts, RecordFailure failure) {
    if (counts.newCount++ < MAX_SAMPLE_COUNT && isVisible.test(nodeId)) {
      counts.samples.add(failure);
    }
  }

  /** Adds both outcomes of one ingestor's records. */
  void addOutcomes(Outcome before, Outcome after) {
    before.applyRenames(after);
    Set<String> emitterIds = new TreeSet<>(before.outputs.keySet());
    emitterIds.addAll(after.outputs.keySet());
    for (String emitterId : emitterIds) {
      SinkCounts sink = sinks.computeIfAbsent(emitterId, _ -> new SinkCounts());
      Map<String, String> rowsBefore = before.formatRows(emitterId);
      if (after.outputs.containsKey(emitterId)) {
        sink.flowCount++;
        sink.connectedBeforeCount += rowsBefore.size();
      }
      compareRows(sink, isVisible.test(emitterId), rowsBefore, after.formatRows(emitterId));
    }
    Set<String> failingIds = new HashSet<>();
    before.failures.forEach((nodeId, failures) -> {
      errors.computeIfAbsent(nodeId, _ -> new ErrorCounts()).beforeCount += failures.size();
      failures.forEach(failure -> failingIds.add(getSourceId(failure)));
    });
    after.failures.forEach((nodeId, failures) -> {
      ErrorCounts counts = errors.computeIfAbsent(nodeId, _ -> new ErrorCounts());
      counts.afterCount += failures.size();
      for (RecordFailure failure : failures) {
        if (!failingIds.contains(getSourceId(failure))) {
          addNewFailure(nodeId, counts, failure);
        }
      }
    });
  }

  /** Adds the properties {@code sinks}, {@code errors} and {@code refusals}. */
  void putResults(ObjectNode document) {
    ArrayNode refusals = document.putArray("refusals");
    ArrayNode sinkList = document.putArray("sinks");
    sinks.forEach((nodeId, sink) -> {
      Integer flowCount = flowCountsByEmitter.get(nodeId);
      // A flow that was not evaluated may still supply the sink.
      boolean isSilenced =
          sink.beforeCount > 0
              && sink.afterCount == 0
              && flowCount != null
              && flowCount == sink.flowCount;
      long lostCount = sink.connectedBeforeCount - sink.afterCount;
      boolean isLargeDrop =
          lostCount >= MIN_LARGE_DROP_COUNT
              && lostCount > MAX_OUTPUT_DROP * sink.connectedBeforeCount;
      ObjectNode entry = sinkList.addObject();
      entry
          .put("node", nodeId)
          .put("removed", flowCount == null)
          .put("silenced", isSilenced)
          .put("largeDrop", isLargeDrop)
          .put("before", sink.beforeCount)
          .put("after", sink.afterCount)
          .put("added", sink.addedCount)
          .put("dropped", sink.droppedCount)
          .put("changed", sink.changedCount)
          .set("samples", sink.samples);
      Documents.putStrings(entry, "newIngestors", sink.newIngestorIds);
      if (isSilenced) {
        refusals.add(
            nodeId
                + " would receive none of the "
                + sink.beforeCount
                + " recent record(s) that it receives today");
      } else if (isLargeDrop) {
        refusals.add(
            "%s would lose %d of the %d recent record(s) that it receives today"
                .formatted(nodeId, lostCount, sink.connectedBeforeCount));
      }
    });
    ArrayNode errorList = document.putArray("errors");
    errors.forEach((nodeId, counts) -> {
      ArrayNode samples =
          errorList
              .addObject()
              .put("node", nodeId)
              .put("before", counts.beforeCount)
              .put("after", counts.afterCount)
              .put("new", counts.newCount)
              .putArray("samples");
      counts.samples.forEach(failure ->
          samples
              .addObject()
              .put("id", failure.id())
              .put("error", failure.error())
              .putRawValue("data", new RawValue(failure.dataJson())));
      if (refusingIngestorIds.contains(nodeId)) {
        // It precedes the sinks that it silences.
        refusals.insert(
            0,
            nodeId
                + " would refuse "
                + counts.newCount
                + " recent record(s) that it accepts today, unless its sources already send what the new schema needs");
      } else if (counts.newCount > 0) {
        refusals.add(
            nodeId + " would fail on " + counts.newCount + " recent record(s) that pass today");
      }
    });
  }

  private static void compareRows(
      SinkCounts sink, boolean hasSamples, Map<String, String> before, Map<String, String> after) {
    sink.beforeCount += before.size();
    sink.afterCount += after.size();
    Set<String> ids = new LinkedHashSet<>(before.keySet());
    ids.addAll(after.keySet());
    for (String id : ids) {
      String oldRow = before.get(id);
      String newRow = after.get(id);
      if (Objects.equals(oldRow, newRow)) {
        continue;
      }
      sink.addedCount += oldRow == null ? 1 : 0;
      sink.droppedCount += newRow == null ? 1 : 0;
      sink.changedCount += oldRow != null && newRow != null ? 1 : 0;
      if (hasSamples && sink.samples.size() < MAX_SAMPLE_COUNT) {
        ObjectNode sample = sink.samples.addObject().put("id", id);
        if (oldRow != null) {
          sample.putRawValue("before", new RawValue(oldRow));
        }
        if (newRow != null) {
          sample.putRawValue("after", new RawValue(newRow));
        }
      }
    }
  }

  /** Returns the id that the source was given. */
  private static String getSourceId(RecordFailure failure) {
    return failure.id().split("/", 2)[0];
  }
}
