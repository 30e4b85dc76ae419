package dev.penstock.control.protocol;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.BackupClient;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.GuardSample;
import dev.penstock.control.api.HistoryFilter;
import dev.penstock.control.api.Job;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.api.RestoredInstance;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client's request to a control server. Each can be repeated safely. */
public sealed interface Call {
  record SubmitChange(ChangeRequest request) implements Call {}

  record GetChange(String changeId) implements Call {}

  record GetHistory(long beforeRevision, int limit) implements Call {}

  record SearchHistory(long beforeRevision, int limit, HistoryFilter filter) implements Call {}

  record GetGraph(@Nullable Long revision) implements Call {}

  /** Asks for one node, or for all if {@code nodeId} is null. */
  record GetNodes(@Nullable String nodeId) implements Call {}

  /**
   * Asks for the flows of a node.
   *
   * @param startsHold whether the leader first {@linkplain ControlClient#holdEmitter holds} the
   *     node
   * @param releasedHoldId a hold that the leader first ends, or 0
   * @param preferredKinds if a node with this id has one of them, the others are left out
   */
  record GetNodeFlows(
      String nodeId, boolean startsHold, long releasedHoldId, List<NodeKind> preferredKinds)
      implements Call {}

  record GetDownstreamFlows(String nodeId, long ingestorKey) implements Call {}

  record GetIdPeriods(List<Long> nodeKeys, long fromRevision) implements Call {}

  record PlanFlows(List<Operation> operations) implements Call {}

  record LocateDeadLetters(String nodeId, boolean allowsUnknownNode) implements Call {}

  record LocateIngestor(String nodeId) implements Call {}

  record GetCluster() implements Call {}

  /** {@code commandId} identifies the repetitions of one command. */
  record RunCommand(long commandId, String author, AdminCommand command) implements Call {}

  record GetAuditRecords(int limit) implements Call {}

  record ListTokens() implements Call {}

  record ListUsedTables() implements Call {}

  /** A call of {@link BackupClient}. */
  sealed interface BackupCall extends Call {}

  record CaptureState(long backupId) implements BackupCall {}

  record ReadCapturedState(long backupId) implements BackupCall {}

  @SuppressWarnings("ArrayRecordComponent")
  record StartRestore(long restoreId, byte[] snapshot) implements BackupCall {}

  /** {@code gap} is null in a consensus entry from before release 0.5.0. */
  @SuppressWarnings("ArrayRecordComponent")
  record FinishRestore(
      long restoreId,
      String author,
      byte[] snapshot,
      List<RestoredInstance> instances,
      @Nullable RestoreGap gap)
      implements BackupCall {}

  record AbandonRestore(long restoreId) implements BackupCall {}

  /** Asks the leader to move the sender's primaries elsewhere. */
  record HandOver() implements Call {}

  record PlanRevert(long revision) implements Call {}

  record ReportSample(GuardSample sample) implements Call {}

  record StartReplay(ReplayJob planned) implements Call {}

  record SetReplayRunning(String replayId, boolean isRunning, long commandId, String author)
      implements Call {}

  /** Asks for one replay, or for all if {@code replayId} is null. */
  record GetReplays(@Nullable String replayId) implements Call {}

  record ReportReplay(Job.RunReplay job, @Nullable ReplayPart progress) implements Call {}
}
