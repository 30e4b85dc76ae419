package dev.penstock.control.protocol;

import dev.penstock.control.api.ServerInfo;
import dev.penstock.slice.Report;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What an agent sends to a control server. */
public sealed interface ControllerMessage {
  /**
   * Opens a session. Only a leader answers, and it ignores repetitions.
   *
   * @param sessionId increases within an incarnation whenever the agent has lost a session
   * @param minTerm the highest term whose leader the agent has followed
   * @param directoryDigest the digest of the servers that the agent knows
   * @param historyId the only control history that the agent follows, or null if it follows any
   * @param isMissingTables whether a control server has yet to copy lookup tables
   * @param observed null from release 0.2.0
   * @param tokenDigest the digest of the tokens that the agent has
   * @param sliceDigests the digests of the {@link SliceBuckets} that the agent has
   */
  record Hello(
      ServerInfo info,
      long incarnation,
      long sessionId,
      long minTerm,
      long directoryDigest,
      @Nullable Long historyId,
      boolean isMissingTables,
      @Nullable ObservedState observed,
      long tokenDigest,
      Map<Integer, Long> sliceDigests)
      implements ControllerMessage {}

  /**
   * The agent's side of a session.
   *
   * @param appliedUpdateCount the number of updates of this session that the agent has applied
   * @param unreachablePeers every server that does not answer the agent's pings
   * @param loadPercent the share of time in which the server works or waits for a processor
   * @param gatewayNanos the processor time per second that receiving HTTP sources' requests takes
   * @param leaderlessServers the data servers that keep asking this control server for a leader
   * @param health null without the data role, in a process's first seconds, and before release
   *     0.4.0
   */
  record Status(
      long sessionId,
      long appliedUpdateCount,
      List<Report> reports,
      List<String> unreachablePeers,
      int loadPercent,
      long gatewayNanos,
      List<String> leaderlessServers,
      boolean isMissingTables,
      @Nullable HealthReport health)
      implements ControllerMessage {
    /** The load from which a server counts as overloaded. */
    public static final int OVERLOAD_PERCENT = 90;
  }

  record Request(long requestId, Call call) implements ControllerMessage {}
}
