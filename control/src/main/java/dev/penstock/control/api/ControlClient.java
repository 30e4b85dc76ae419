package dev.penstock.control.api;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.Operation;
import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The control plane as every server's API sees it. Thread-safe. Calls go to the leader, are retried
 * across elections, and fail with a {@link ControlException}. Futures complete on the event loop,
 * so their dependent stages must not block.
 */
public interface ControlClient {
  /**
   * Plans a change and, unless it is a dry run, commits it. Completes when the change is planned,
   * refused or active, or has been committed for 10 s. Fails with {@code CONFLICT} if its id was
   * used for other operations.
   */
  CompletableFuture<ChangeView> submitChange(ChangeRequest request);

  /** Returns a change by its id. Linearizable. */
  CompletableFuture<ChangeView> getChange(String changeId);

  /** Returns up to {@code limit} committed changes below {@code beforeRevision}, newest first. */
  CompletableFuture<List<ChangeView>> getHistory(long beforeRevision, int limit);

  /** Like {@link #getHistory}, for the changes that {@code filter} selects. */
  CompletableFuture<List<ChangeView>> searchHistory(
      long beforeRevision, int limit, HistoryFilter filter);

  /** Returns the graph at {@code revision}, or the current one for null. Linearizable. */
  CompletableFuture<GraphView> getGraph(@Nullable Long revision);

  /** Returns the placement of a node, also of a removed one that still has a backlog. */
  CompletableFuture<NodePlacement> getNode(String nodeId);

  /** Returns the placement of every node. */
  CompletableFuture<List<NodePlacement>> listNodes();

  /** Returns a node's segments and current flows, also for a removed one that has a backlog. */
  CompletableFuture<NodeFlows> getNodeFlows(String nodeId, NodeKind... preferredKinds);

  /**
   * Stops an emitter's new deliveries, so that what its cursors show stays true until a repair has
   * committed. The hold ends with the command that names it, a timeout, or the leader's term.
   */
  CompletableFuture<EmitterHold> holdEmitter(String nodeId);

  /** Ends a hold without a command. */
  CompletableFuture<Void> releaseEmitter(EmitterHold hold);

  /**
   * Returns the current versions of a node, of those downstream and of all their inputs in one
   * ingestor's flows, each after its inputs; none if the ingestor does not reach the node.
   */
  CompletableFuture<List<FlowNode>> getDownstreamFlows(String nodeId, long ingestorKey);

  /** Returns the id suffixes that the nodes have had from {@code fromRevision} on. */
  CompletableFuture<List<IdPeriod>> getIdPeriods(List<Long> nodeKeys, long fromRevision);

  /** Plans {@code operations} for a preview, and commits nothing. */
  CompletableFuture<CandidateFlows> planFlows(List<Operation> operations);

  /** Returns the location of the dead letters of a node that a retained revision has had. */
  CompletableFuture<SliceItem.Location> locateDeadLetters(String nodeId);

  /** Like {@link #locateDeadLetters}, also for an id that neither the graph nor the history has. */
  CompletableFuture<SliceItem.Location> locateDeadLetterLog(String nodeId);

  /**
   * Returns an ingestor's partitions. Without a leader, any control server gives a stale answer.
   */
  CompletableFuture<IngestorLocation> locateIngestor(String nodeId);

  CompletableFuture<ClusterView> getCluster();

  /** Commits an operator command with an audit record. Data moves afterwards. */
  CompletableFuture<Void> runCommand(String author, AdminCommand command);

  /** Like {@link #runCommand}, but commits at most one command for each request id and author. */
  CompletableFuture<Void> runCommandOnce(String requestId, String author, AdminCommand command);

  /** Returns whether {@link #runCommandOnce} has committed a command for these arguments. */
  CompletableFuture<Boolean> hasCommand(String requestId, String author);

  /** Returns the newest {@code limit} audit records, newest first. */
  CompletableFuture<List<AuditRecord>> getAuditRecords(int limit);

  CompletableFuture<List<Token>> listTokens();

  /**
   * Returns the hashes of the lookup tables of all retained revisions and backlogs. Linearizable.
   */
  CompletableFuture<List<String>> listUsedTables();

  JobClient getJobs();

  BackupClient getBackups();

  /** Returns the token that has {@code secret}, or null. Local, so it needs no control majority. */
  @Nullable Token authenticate(String secret);

  /** Returns a registered server, or null. Local. */
  @Nullable ServerInfo findServer(String name);

  /** Returns the registered servers, sorted by name. Local. */
  List<ServerInfo> listServers();

  /** Returns whether this incarnation is registered and has applied its first slice. Local. */
  boolean isReady();

  /** Completes within a second, with the reason why this server cannot serve or with nothing. */
  CompletableFuture<Optional<String>> checkReadiness();

  /** Returns the leader with which this server has a session, or null. Local. */
  @Nullable String getLeader();

  /**
   * Moves this server's primaries and its leadership elsewhere, before a planned stop. Completes
   * normally within 8 s, also if that was not possible.
   */
  CompletableFuture<Void> handOver();
}
