package dev.penstock.server.inspection;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.server.response.Documents;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Combines one node's placement with what its servers reported. */
public final class NodeStatus {
  private final NodePlacement node;
  private final ClusterSample sample;

  /** The logs that hold the node's backlog: an ingestor's own, and the input logs of others. */
  private final List<Inspector.LogUsage> logs = new ArrayList<>();

  /** A record counts once: for its slowest consumer, and in the log where that lags most. */
  private final Map<Long, Long> recordCountsByPartition = new HashMap<>();

  private boolean hasAllLogs = true;
  private long ageNanos;

  /** Creates a status whose backlog omits the records that wait at a log owner upstream. */
  public NodeStatus(NodePlacement node, ClusterSample sample) {
    this(node, sample, _ -> null);
  }

  /** {@code ownerLookup} returns the status of the junction or relay with a node key, or null. */
  public NodeStatus(
      NodePlacement node, ClusterSample sample, LongFunction<@Nullable NodeStatus> ownerLookup) {
    this.node = node;
    this.sample = sample;
    if (node.kind() == NodeKind.INGESTOR) {
      for (int i = 0; i < node.instances().size(); i++) {
        addLog(node.instances().get(i).primary(), node.nodeKey() + i, null);
      }
    } else {
      node.inputLogs()
          .forEach(log ->
              addLog(
                  log.primary(), log.logId(), ownerLookup.apply(FlowNode.getNodeKey(log.logId()))));
    }
  }

  /** Returns whether the node reads the log of a junction or a relay, which also run a task. */
  public boolean hasUpstreamOwner() {
    return node.inputLogs().stream()
        .anyMatch(log -> sample.findTask(log.primary(), log.logId()) != null);
  }

  /** A healthy emitter's cursor always trails by the interval of its advances. */
  public boolean isLagging() {
    ObjectNode status = renderNode();
    return status.path("backlogRecords").asLong() > 0
        && (status.has("error") || status.path("backlogAgeSeconds").asDouble() >= 1);
  }

  public ObjectNode renderNode() {
    ObjectNode document =
        Documents.createObject()
            .put("id", node.nodeId())
            .put("kind", node.kind().getName())
            .put("removed", node.removed());
    ArrayNode instances = document.putArray("instances");
    Set<String> errors = new LinkedHashSet<>();
    Set<String> warnings = new LinkedHashSet<>();
    long failureCount = 0;
    long duplicateCount = 0;
    long reorderedCount = 0;
    for (int i = 0; i < node.instances().size(); i++) {
      NodePlacement.Instance instance = node.instances().get(i);
      ObjectNode entry = instances.addObject().put("primary", instance.primary());
      Documents.putStrings(entry, "replicas", instance.replicas());
      entry.put("generation", instance.generation());
      Documents.putStrings(entry, "waitingFor", instance.waitingFor());
      if (!instance.waitingFor().isEmpty()) {
        errors.add(describeWait(instance));
      }
      Inspector.TaskStatus task = sample.findTask(instance.primary(), node.nodeKey() + i);
      if (task != null) {
        failureCount += task.failureCount();
        duplicateCount += task.duplicateCount();
        reorderedCount += task.reorderedCount();
        if (task.warning() != null) {
          warnings.add(task.warning());
        }
        if (task.error() != null) {
          errors.add(task.error());
        }
      }
    }
    putBacklog(document);
    putDeadLetterCount(document);
    document
        .put("failureCount", failureCount)
        .put("duplicateCount", duplicateCount)
        .put("reorderedCount", reorderedCount);
    if (!warnings.isEmpty()) {
      document.put("warning", String.join("; ", warnings));
    }
    if (!errors.isEmpty()) {
      document.put("error", String.join("; ", errors));
    }
    return document;
  }

  private static String describeWait(NodePlacement.Instance instance) {
    String prefix = "The log waits for the servers " + instance.waitingFor();
    if (instance.downServers().equals(instance.waitingFor())) {
      return prefix
          + ", which are down. Start them with their data, or accept its loss with: penstock admin declare-lost";
    }
    return prefix
        + (instance.downServers().isEmpty()
            ? ""
            : ", of which " + instance.downServers() + " are down")
        + ". Check that they run with their data directories, and that "
        + instance.primary()
        + " reaches them";
  }

  /** Returns the failure that an emitter is retrying, for each destination that has one. */
  public Map<String, String> getSinkErrors() {
    Map<String, String> errors = new HashMap<>();
    for (int i = 0; i < node.instances().size(); i++) {
      Inspector.TaskStatus task =
          sample.findTask(node.instances().get(i).primary(), node.nodeKey() + i);
      if (task != null) {
        errors.putAll(task.sinkErrors());
      }
    }
    return errors;
  }

  /** Adds the record counts, and their rates since {@code earlier} on instances in both samples. */
  public void putRates(ObjectNode document, ClusterSample earlier) {
    double inputRate = 0;
    double outputRate = 0;
    Counts total = new Counts(0, 0);
    for (int i = 0; i < node.instances().size(); i++) {
      String server = node.instances().get(i).primary();
      Counts before = findCounts(earlier, server, node.nodeKey() + i);
      Counts after = findCounts(sample, server, node.nodeKey() + i);
      total = after == null ? total : total.add(after);
      if (before != null && after != null) {
        double seconds = sample.getSecondsSince(earlier, server);
        inputRate += Math.max(0, after.inputCount() - before.inputCount()) / seconds;
        outputRate += Math.max(0, after.outputCount() - before.outputCount()) / seconds;
      }
    }
    document
        .put("inputRecords", total.inputCount())
        .put("outputRecords", total.outputCount())
        .put(
            "inputRecordsSinceOutput",
            sample.listTasksSinceOutput(node).stream()
                .mapToLong(Inspector.TaskStatus::inputCountSinceOutput)
                .sum())
        .put("inputRecordsPerSecond", Math.round(inputRate))
        .put("outputRecordsPerSecond", Math.round(outputRate));
  }

  private record Counts(long inputCount, long outputCount) {
    Counts add(Counts other) {
      return new Counts(inputCount + other.inputCount, outputCount + other.outputCount);
    }
  }

  private @Nullable Counts findCounts(ClusterSample source, String server, long instanceId) {
    if (node.kind() == NodeKind.INGESTOR) {
      Inspector.LogUsage log = source.findLog(server, instanceId);
      return log == null ? null : new Counts(log.recordCount(), log.recordCount());
    }
    Inspector.TaskStatus task = source.findTask(server, instanceId);
    return task == null ? null : new Counts(task.inputCount(), task.outputCount());
  }

  /** Omits the count if the dead-letter log's primary has not answered. */
  private void putDeadLetterCount(ObjectNode document) {
    SliceItem.Location location = node.deadLetterLog();
    Inspector.LogUsage log =
        location == null ? null : sample.findLog(location.primary(), location.logId());
    if (log != null) {
      document.put("deadLetterCount", log.letterCountsByNode().getOrDefault(node.nodeId(), 0L));
    }
  }

  private void addLog(String server, long logId, @Nullable NodeStatus owner) {
    Inspector.LogUsage log = sample.findLog(server, logId);
    if (log == null) {
      hasAllLogs = false;
    } else {
      logs.add(log);
      Map<CursorKey, Long> recordCountsByFlow = new HashMap<>();
      Map<CursorKey, RangeSet<Long>> numbersByFlow = new HashMap<>();
      for (Inspector.Backlog backlog : log.backlogs()) {
        CursorKey cursor = backlog.cursor();
        if (node.kind() == NodeKind.INGESTOR || cursor.nodeKey() == node.nodeKey()) {
          ageNanos = Math.max(ageNanos, backlog.ageNanos());
          CursorKey flow = new CursorKey(cursor.nodeKey(), cursor.partitionId(), 0);
          recordCountsByFlow.merge(
              flow,
              addNumbers(numbersByFlow.computeIfAbsent(flow, _ -> TreeRangeSet.create()), backlog),
              Long::sum);
        }
      }
      if (owner != null) {
        addUpstreamCounts(owner, logId, recordCountsByFlow);
      }
      recordCountsByFlow.forEach(
          (flow, count) -> recordCountsByPartition.merge(flow.partitionId(), count, Math::max));
    }
  }

  /**
   * Adds the record numbers of {@code backlog}, and returns how many records are new. In a
   * junction's stream, the cursors of consecutive segments can overlap.
   */
  private static long addNumbers(RangeSet<Long> numbers, Inspector.Backlog backlog) {
    if (backlog.recordCount() == 0) {
      return 0;
    }
    Range<Long> range =
        Range.closedOpen(
            backlog.nextRecordNumber(),
            Math.max(backlog.nextRecordNumber(), backlog.endRecordNumber()));
    long knownCount =
        numbers.subRangeSet(range).asRanges().stream()
            .mapToLong(known -> known.upperEndpoint() - known.lowerEndpoint())
            .sum();
    numbers.add(range);
    return Math.max(0, backlog.recordCount() - knownCount);
  }

  /** A node that was added or removed behind the waiting records gets an unknown part of them. */
  private void addUpstreamCounts(
      NodeStatus owner, long logId, Map<CursorKey, Long> recordCountsByFlow) {
    hasAllLogs &= owner.hasAllLogs;
    owner.recordCountsByPartition.forEach((partitionId, count) -> {
      long index = partitionId - FlowNode.getNodeKey(partitionId);
      if (owner.node.nodeKey() + index % owner.node.instances().size() != logId) {
        return;
      }
      CursorKey flow = new CursorKey(node.nodeKey(), partitionId, 0);
      if (!recordCountsByFlow.containsKey(flow)) {
        // The records continue in the owner's own stream, if it has one.
        flow = new CursorKey(node.nodeKey(), logId, 0);
      }
      if (!node.removed() && recordCountsByFlow.containsKey(flow)) {
        recordCountsByFlow.merge(flow, count, Long::sum);
        ageNanos = Math.max(ageNanos, owner.ageNanos);
      } else {
        hasAllLogs &= count == 0;
      }
    });
  }

  private void putBacklog(ObjectNode document) {
    boolean isIngestor = node.kind() == NodeKind.INGESTOR;
    long sizeBytes = 0;
    double secondsUntilFull = Double.POSITIVE_INFINITY;
    for (Inspector.LogUsage log : logs) {
      for (Inspector.Backlog backlog : log.backlogs()) {
        CursorKey cursor = backlog.cursor();
        if (isIngestor || cursor.nodeKey() == node.nodeKey()) {
          sizeBytes += isIngestor ? 0 : backlog.sizeBytes();
        }
      }
      sizeBytes += isIngestor ? log.backlogBytes() : 0;
      long freeBytes = log.maxBacklogBytes() - log.backlogBytes();
      secondsUntilFull =
          Math.min(
              secondsUntilFull,
              freeBytes <= 0 ? 0 : freeBytes / (double) log.appendBytesPerSecond());
    }
    document
        .put(
            "backlogRecords",
            recordCountsByPartition.values().stream().mapToLong(Long::longValue).sum())
        .put("backlogBytes", sizeBytes)
        .put("backlogAgeSeconds", ageNanos / 1e9)
        .put("backlogComplete", hasAllLogs);
    if (Double.isFinite(secondsUntilFull)) {
      document.put("secondsUntilFull", Math.round(secondsUntilFull));
    }
  }
}
