package dev.penstock.engine.owner;

import dev.penstock.log.ReplicatedLog;
import dev.penstock.runtime.EventLoop;
import dev.penstock.simulation.Simulation;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Creates what the services of a serving log need, without replicas. */
final class ReleasedLogs {
  static final long LOG_ID = 1;

  private ReleasedLogs() {}

  static EventLoop startLoop(Simulation simulation) {
    List<EventLoop> loops = new ArrayList<>();
    simulation.addServer("server", loops::add);
    simulation.startAll();
    simulation.runUntil(() -> !loops.isEmpty(), Duration.ofSeconds(1));
    return loops.getFirst();
  }

  /** Creates a log that commits and releases each entry at once. */
  static ReplicatedLog createLog() {
    AtomicLong endOffset = new AtomicLong();
    return (ReplicatedLog)
        Proxy.newProxyInstance(
            ReleasedLogs.class.getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getLogId" -> LOG_ID;
                  case "getGeneration" -> 1L;
                  case "append" -> endOffset.getAndIncrement();
                  case "getEndOffset",
                      "getCommitOffset",
                      "getReleaseOffset",
                      "findUnreleasedOffset" ->
                      endOffset.get();
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
