package dev.penstock.control.api;

import java.util.Map;

/** An audited operator command. Repeating one is harmless. */
public sealed interface AdminCommand {
  /** Starts or stops moving all primaries and replicas off a server. */
  record DrainServer(String server, boolean draining) implements AdminCommand {}

  /** Forgets a server that is down and holds no replica or task. */
  record DecommissionServer(String server) implements AdminCommand {}

  /** Lets seals proceed without a server that is down, and rebuilds its replicas at once. */
  record DeclareServerLost(String server) implements AdminCommand {}

  /** Makes {@code server} the preferred primary of one instance of an unpinned node. */
  record MovePrimary(String nodeId, int instanceIndex, String server) implements AdminCommand {}

  /** Evens out the number of log primaries per server. */
  record Rebalance() implements AdminCommand {}

  /** Commits the highest feature level, which every server must support. */
  record FinalizeUpgrade() implements AdminCommand {}

  /** Activates a committed revision although a partition in scope lacks its barrier. */
  record ForceActivation(long revision) implements AdminCommand {}

  /** Forgets an ingestor's removed sources, although their brokers may redeliver messages. */
  record AbandonSource(String nodeId) implements AdminCommand {}

  /** Adds a token. {@link ControlClient#createToken} generates the secret and its hash. */
  record CreateToken(Token token, String secretHash) implements AdminCommand {}

  /** Removes a token. */
  record RevokeToken(String name) implements AdminCommand {}

  /** Audits a repair that runs outside the control plane, such as a replay. */
  record RecordAction(String action) implements AdminCommand {}

  /** A command for every emitter that has {@code nodeId}, removed ones included. */
  sealed interface EmitterCommand extends AdminCommand {
    String nodeId();
  }

  /** Stops or continues an emitter's deliveries. */
  record PauseEmitter(String nodeId, boolean paused) implements EmitterCommand {}

  /** Delivers the segments that closed at or before {@code beforeRevision} to another sink. */
  record RedirectBacklog(String nodeId, long beforeRevision, String destination, String sinkJson)
      implements EmitterCommand {}

  /**
   * Runs the segments that closed at or before {@code beforeRevision} under the current revision.
   */
  record ReprocessBacklog(String nodeId, long beforeRevision) implements EmitterCommand {}

  /**
   * Skips the segments that closed at or before {@code beforeRevision}, and each partition's
   * entries up to its element of {@code positions}. With {@code positions}, it also skips the
   * backlogs of removed log owners upstream that have no other consumer.
   */
  record DiscardBacklog(String nodeId, long beforeRevision, Map<Long, Long> positions)
      implements EmitterCommand {}
}
