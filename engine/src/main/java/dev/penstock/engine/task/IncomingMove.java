package dev.penstock.engine.task;

import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.protocol.TaskHandover.CursorMark;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** What an emitter that moves to this server starts with: open connections and its last marks. */
final class IncomingMove {
  private record MarkKey(long logId, CursorKey cursor) {}

  private final long previousGeneration;
  private final Map<String, SinkConnection> connectionsBySinkJson = new TreeMap<>();
  private final Map<MarkKey, Mark> marks = new HashMap<>();
  private final Set<Runnable> waiters = new LinkedHashSet<>();
  private boolean hasMarks;

  IncomingMove(SliceItem.EmitterMove item, Connectors connectors) {
    previousGeneration = item.generation();
    for (String json : item.sinkJsons()) {
      connectionsBySinkJson.computeIfAbsent(
          json, _ -> connectors.openSink(item.nodeId(), JsonMapper.shared().readTree(json)));
    }
  }

  long getPreviousGeneration() {
    return previousGeneration;
  }

  boolean isConnecting() {
    return connectionsBySinkJson.values().stream().anyMatch(SinkConnection::isConnecting);
  }

  /** Passes the connection with the settings {@code sinkJson} to the caller, who closes it. */
  @Nullable SinkConnection takeConnection(String sinkJson) {
    return connectionsBySinkJson.remove(sinkJson);
  }

  void closeUnusedConnections() {
    connectionsBySinkJson.values().forEach(SinkConnection::close);
    connectionsBySinkJson.clear();
  }

  /** Returns whether the marks are known. Otherwise {@code wakeLane} runs once they are. */
  boolean awaitMarks(Runnable wakeLane) {
    if (!hasMarks) {
      waiters.add(wakeLane);
    }
    return hasMarks;
  }

  /** Ends the wait. Only the first call has an effect. */
  void setMarks(List<CursorMark> received) {
    if (!hasMarks) {
      hasMarks = true;
      received.forEach(mark -> marks.put(new MarkKey(mark.logId(), mark.key()), mark.mark()));
      waiters.forEach(Runnable::run);
      waiters.clear();
    }
  }

  @Nullable Mark takeMark(long logId, CursorKey cursor) {
    return marks.remove(new MarkKey(logId, cursor));
  }
}
