package dev.penstock.control.leader;

import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.state.ControlState;
import dev.penstock.graph.Planner;
import dev.penstock.runtime.Consensus;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Worker;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a control server provides to each of its terms as leader.
 *
 * @param planWorker plans new changes and reads old revisions
 * @param commitWorker plans a prepared change again, so that a commit never waits for a new plan
 * @param previewWorker plans the changes that are previewed or costly to compile
 * @param minDataServerCount the number of data servers that must register before a log is created
 * @param coldBackup the cold backup from which all servers were restored, if any
 */
public record Environment(
    EventLoop loop,
    String localName,
    Network.Endpoint<AgentMessage> agents,
    Consensus consensus,
    Planner planner,
    Worker planWorker,
    Worker commitWorker,
    Worker previewWorker,
    int minDataServerCount,
    Consumer<ServerInfo> addressListener,
    @Nullable ColdBackup coldBackup) {
  /** Returns whether {@code state} lacks the gap of the cold backup, as would a route from it. */
  boolean isColdRestorePending(ControlState state) {
    return coldBackup != null && !state.hasRestoreOf(coldBackup.timeNanos());
  }

  void sendMessage(String server, AgentMessage message) {
    agents.send(server, Network.Lane.CONTROL, message);
  }
}
