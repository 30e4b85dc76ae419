package dev.penstock.control.leader;

import dev.penstock.control.api.Job;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.state.ServerRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the data servers that run jobs, and sends them their jobs. */
record JobServers(LeaderContext context, ServerHealth health) {
  /**
   * Returns {@code preferred} if it can work, else a data server that depends on {@code seed}, or
   * null.
   */
  @Nullable String selectServer(@Nullable String preferred, long seed) {
    if (preferred != null && health.isAvailable(preferred)) {
      return preferred;
    }
    List<String> operational =
        context.state.getServers().stream()
            .filter(server -> server.info().data())
            .map(ServerRecord::getName)
            .filter(health::isOperational)
            .toList();
    List<String> available = operational.stream().filter(health::isAvailable).toList();
    List<String> candidates = available.isEmpty() ? operational : available;
    return candidates.isEmpty() ? null : candidates.get(Math.floorMod(seed, candidates.size()));
  }

  void sendJob(String server, Job job) {
    context.environment.sendMessage(server, new AgentMessage.RunJob(job));
  }
}
