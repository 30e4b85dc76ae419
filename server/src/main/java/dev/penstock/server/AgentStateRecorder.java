package dev.penstock.server;

import dev.penstock.control.ControlAgent;
import dev.penstock.control.protocol.ObservedState;
import dev.penstock.control.protocol.StoredTokens;
import dev.penstock.runtime.Worker;
import dev.penstock.server.config.DataDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores in the data directory what a restarted server must know before it hears from the control
 * plane.
 */
final class AgentStateRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(AgentStateRecorder.class);

  private final DataDirectory dataDirectory;
  private final ServerLoops loops;
  private final ControlAgent agent;
  private final Worker levelWriter;
  private boolean isHistoryRecorded;

  /** Runs on the supervisor's loop. */
  AgentStateRecorder(DataDirectory dataDirectory, ServerLoops loops, ControlAgent agent) {
    this.dataDirectory = dataDirectory;
    this.loops = loops;
    this.agent = agent;
    levelWriter = loops.supervisor.createWorker("feature-level");
  }

  void recordFeatureLevel(int level) {
    levelWriter.submit(
        () -> {
          dataDirectory.recordFeatureLevel(level);
          return level;
        },
        _ -> {},
        failure -> LOG.warn("Cannot record featureLevel={}", level, failure));
  }

  void recordTokens(StoredTokens tokens) {
    levelWriter.submit(
        () -> {
          dataDirectory.recordTokens(tokens);
          return tokens;
        },
        _ -> {},
        failure -> LOG.warn("Cannot record the tokens", failure));
  }

  /** The shard records the id, so that it is durable before the shard creates the first log. */
  void bindToHistory(boolean hasLogs, boolean hasDataRole) throws IOException {
    Long storedHistoryId = hasLogs ? Long.valueOf(dataDirectory.readHistoryId()) : null;
    loops.supervisor.execute(() ->
        agent.setHistory(
            storedHistoryId,
            historyId ->
                loops
                    .listShardLoops()
                    .forEach(loop -> loop.execute(() -> recordHistoryId(historyId)))));
    if (!hasLogs) {
      dataDirectory.recordObservedState(ObservedState.NONE);
    }
    if (hasDataRole) {
      ObservedState stored = dataDirectory.readObservedState();
      loops.supervisor.execute(() -> recordObservedStates(stored));
    }
  }

  /** Runs on the supervisor's loop. A slow disk gets only the newest state, and delays no slice. */
  private void recordObservedStates(ObservedState stored) {
    Worker writer = loops.supervisor.createWorker("observed-state");
    AtomicReference<@Nullable ObservedState> unwritten = new AtomicReference<>();
    agent.setObservedState(
        stored,
        observed -> {
          if (unwritten.getAndSet(observed) == null) {
            writer.submit(
                () -> {
                  dataDirectory.recordObservedState(
                      Objects.requireNonNull(unwritten.getAndSet(null)));
                  return true;
                },
                _ -> {},
                failure -> LOG.warn("Cannot record revision={}", observed.revision(), failure));
          }
        });
  }

  private synchronized void recordHistoryId(long historyId) {
    try {
      if (!isHistoryRecorded) {
        dataDirectory.recordHistoryId(historyId);
        isHistoryRecorded = true;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot record historyId=" + historyId, e);
    }
  }
}
