package dev.penstock.server.guard;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Finds out when the live junctions and relays have passed the records of a guard's duration, and
 * so have written their dead letters. Confined to its executor.
 */
final class JunctionProgress {
  private record Cursor(long logId, CursorKey key) {}

  private final Inspector inspector;
  private final Executor executor;

  /** The end of each cursor's backlog when it was first read. */
  private final Map<Cursor, Long> endNumbersByCursor = new HashMap<>();

  private boolean hasPassedEnd;

  JunctionProgress(Inspector inspector, Executor executor) {
    this.inspector = inspector;
    this.executor = executor;
  }

  boolean hasPassedEnd() {
    return hasPassedEnd;
  }

  /** Updates {@link #hasPassedEnd}. The first call must follow the end of the duration. */
  CompletableFuture<?> checkCursors(List<FlowGraph> flows) {
    if (hasPassedEnd) {
      return CompletableFuture.allOf();
    }
    Set<Long> readerKeys = new HashSet<>();
    Set<Long> logIds = new HashSet<>();
    Map<List<String>, CompletableFuture<Inspector.ServerStatus>> statuses = new LinkedHashMap<>();
    for (FlowGraph flow : flows) {
      for (FlowNode node : flow.nodes()) {
        if (node.kind() != NodeKind.EMITTER) {
          readerKeys.add(node.nodeKey());
        }
        for (SliceItem.Location log : flow.getLogs(node.nodeKey())) {
          logIds.add(log.logId());
          statuses.computeIfAbsent(
              List.of(log.primary(), node.nodeId()),
              _ -> inspector.getStatus(log.primary(), node.nodeId()));
        }
      }
    }
    return CompletableFuture.allOf(statuses.values().toArray(CompletableFuture<?>[]::new))
        .thenRunAsync(
            () -> {
              List<Inspector.LogUsage> logs =
                  statuses.values().stream()
                      .flatMap(status -> status.resultNow().logs().stream())
                      .toList();
              logs.forEach(log -> logIds.remove(log.logId()));
              if (!logIds.isEmpty()) {
                throw new IllegalStateException("logIds=" + logIds + " have no serving primary");
              }
              hasPassedEnd = countLaggingCursors(logs, readerKeys) == 0;
            },
            executor);
  }

  private int countLaggingCursors(List<Inspector.LogUsage> logs, Set<Long> readerKeys) {
    int laggingCount = 0;
    for (Inspector.LogUsage log : logs) {
      for (Inspector.Backlog backlog : log.backlogs()) {
        if (readerKeys.contains(backlog.cursor().nodeKey())) {
          long endNumber =
              endNumbersByCursor.computeIfAbsent(
                  new Cursor(log.logId(), backlog.cursor()), _ -> backlog.endRecordNumber());
          laggingCount +=
              backlog.recordCount() > 0 && backlog.nextRecordNumber() < endNumber ? 1 : 0;
        }
      }
    }
    return laggingCount;
  }
}
