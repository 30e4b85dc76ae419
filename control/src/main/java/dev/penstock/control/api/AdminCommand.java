package dev.penstock.control.api;

import dev.penstock.core.data.FieldBinding;
import dev.penstock.graph.NodeIds;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An audited operator command. Repeating one is harmless. */
public sealed interface AdminCommand {
  /** Starts or stops moving all primaries and replicas off a server. */
  record DrainServer(String server, boolean draining) implements AdminCommand {}

  /** Forgets a server that is down and holds no replica or task. */
  record DecommissionServer(String server) implements AdminCommand {}

  /** Lets seals proceed without a server that is down, and rebuilds its replicas at once. */
  record DeclareServerLost(String server, List<Long> stoppedLogIds) implements AdminCommand {
    /**
     * Creates a request. The leader adds the server's logs that do not serve, and so may lose
     * entries.
     */
    public DeclareServerLost(String server) {
      this(server, List.of());
    }
  }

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

  /** A command on the tokens. */
  sealed interface TokenCommand extends AdminCommand {}

  /** Adds a token. Only the hash of its secret is stored. */
  record CreateToken(Token token, String secretHash) implements TokenCommand {}

  /** Removes a token. */
  record RevokeToken(String name) implements TokenCommand {}

  /**
   * Adds one token for each of {@code values}, or none.
   *
   * @param template its name is the prefix of the names, and its binding has their field
   * @param secretHashes one for each value
   */
  record CreateBoundTokens(Token template, List<String> values, List<String> secretHashes)
      implements TokenCommand {
    public Token createToken(String value) {
      return new Token(
          template.name() + value,
          template.role(),
          template.scopes(),
          template.expiresNanos(),
          new FieldBinding(Objects.requireNonNull(template.binding()).field(), value));
    }
  }

  /** Replaces the secrets of {@link Token#BOOTSTRAP}, including the one in the servers' files. */
  record SetAdminSecrets(List<String> secretHashes) implements TokenCommand {}

  /** Trusts further authorities, or revokes certificates. */
  record ExtendTrust(TrustPolicy addition) implements AdminCommand {}

  /** Removes those of the tokens that exist. */
  record RevokeTokens(List<String> names) implements TokenCommand {}

  /** Audits a repair that runs outside the control plane, such as a replay. */
  record RecordAction(String action) implements AdminCommand {}

  /** Takes a refused command's id, so that no delayed attempt commits. */
  record RecordRefusal(String detail) implements AdminCommand {}

  /**
   * What a repair must keep to.
   *
   * @param revision if set, the repair is refused if a later change has had the node in scope
   * @param scopes the pipelines in which it may repair further nodes; empty for all
   * @param holdId if not 0, the repair must keep each key's order. It is refused if the state shows
   *     that it would not, or if this {@linkplain ControlClient#holdEmitter hold} has ended
   */
  record RepairLimits(@Nullable Long revision, List<String> scopes, long holdId) {
    public static final RepairLimits NONE = new RepairLimits(null, List.of());

    public RepairLimits(@Nullable Long revision, List<String> scopes) {
      this(revision, scopes, 0);
    }

    public RepairLimits withHold(long id) {
      return new RepairLimits(revision, scopes, id);
    }

    public boolean isInScope(String nodeId) {
      return scopes.isEmpty() || scopes.contains(NodeIds.getPipeline(nodeId));
    }

    /** Returns why a node that was last in scope at {@code changedRevision} is refused, or null. */
    public @Nullable String findConflict(String nodeId, long changedRevision) {
      return revision == null || changedRevision <= revision
          ? null
          : "Revision %d has changed the flows of %s after revision=%d, so nothing was done; review the command again"
              .formatted(changedRevision, nodeId, revision);
    }
  }

  /** A command for every emitter that has {@code nodeId}, removed ones included. */
  sealed interface EmitterCommand extends AdminCommand {
    String nodeId();

    default @Nullable RepairLimits limits() {
      return null;
    }

    /** Returns the suffix that the command states for the emitter. */
    default @Nullable String idSuffix() {
      return null;
    }
  }

  /** Stops or continues an emitter's deliveries. */
  record PauseEmitter(String nodeId, boolean paused) implements EmitterCommand {}

  /** Delivers the segments that closed at or before {@code beforeRevision} to another sink. */
  record RedirectBacklog(
      String nodeId,
      long beforeRevision,
      String destination,
      String sinkJson,
      @Nullable RepairLimits limits,
      @Nullable String idSuffix)
      implements EmitterCommand {
    /** Creates a redirect that states the empty suffix. */
    public RedirectBacklog(
        String nodeId,
        long beforeRevision,
        String destination,
        String sinkJson,
        @Nullable RepairLimits limits) {
      this(nodeId, beforeRevision, destination, sinkJson, limits, "");
    }

    public RedirectBacklog(
        String nodeId, long beforeRevision, String destination, String sinkJson) {
      this(nodeId, beforeRevision, destination, sinkJson, null);
    }
  }

  /**
   * Runs the segments that closed at or before {@code beforeRevision} under the current revision.
   *
   * @param consumedNumbers for a stateless junction, by partition id, the record number at which
   *     the most advanced of its {@link NodeFlows#heldConsumers} stands
   * @param allowMixedRevisions accepts a result that neither revision would give
   * @param firstRevision a lower bound of the revisions of the backlog's records
   * @param allowReorder accepts that records which only the current logic passes follow later ones
   */
  record ReprocessBacklog(
      String nodeId,
      long beforeRevision,
      @Nullable RepairLimits limits,
      Map<Long, Long> consumedNumbers,
      boolean allowMixedRevisions,
      long firstRevision,
      boolean allowReorder,
      @Nullable String idSuffix,
      Map<String, String> inputSuffixes)
      implements EmitterCommand {
    /** Creates a reprocess that states the empty suffix. */
    public ReprocessBacklog(
        String nodeId,
        long beforeRevision,
        @Nullable RepairLimits limits,
        Map<Long, Long> consumedNumbers,
        boolean allowMixedRevisions,
        long firstRevision,
        boolean allowReorder) {
      this(
          nodeId,
          beforeRevision,
          limits,
          consumedNumbers,
          allowMixedRevisions,
          firstRevision,
          allowReorder,
          "",
          Map.of());
    }

    public ReprocessBacklog(String nodeId, long beforeRevision) {
      this(nodeId, beforeRevision, null, Map.of(), false, 0, true);
    }
  }

  /**
   * Skips the segments that closed at or before {@code beforeRevision}, and each partition's
   * entries up to its element of {@code positions}.
   *
   * @param all whether it also skips the backlogs of removed nodes upstream that have no other
   *     consumer
   * @param startPositions for a stateless junction whose consumers skip the records too, the
   *     position at which its backlog starts on each partition
   * @param startNumbers for a junction, by partition id, the first record that no state has got
   *     through it, where that is known
   */
  record DiscardBacklog(
      String nodeId,
      long beforeRevision,
      Map<Long, Long> positions,
      boolean all,
      @Nullable RepairLimits limits,
      Map<Long, Long> startPositions,
      Map<Long, Long> startNumbers)
      implements EmitterCommand {
    public DiscardBacklog(
        String nodeId,
        long beforeRevision,
        Map<Long, Long> positions,
        boolean all,
        @Nullable RepairLimits limits,
        Map<Long, Long> startPositions) {
      this(nodeId, beforeRevision, positions, all, limits, startPositions, Map.of());
    }

    public DiscardBacklog(String nodeId, long beforeRevision, Map<Long, Long> positions) {
      this(nodeId, beforeRevision, positions, !positions.isEmpty(), null, Map.of());
    }
  }
}
