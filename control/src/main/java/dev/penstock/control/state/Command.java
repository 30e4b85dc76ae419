package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.Guard;
import dev.penstock.control.api.Job;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.graph.GraphDelta;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem.RemovedSource;
import java.util.List;
import java.util.Map;

/** What the leader turns into a {@link Decision}. That never fails: a stale part has no effect. */
public sealed interface Command {
  /**
   * Admits an incarnation, or marks the registered one as up again.
   *
   * @param historyId becomes {@link ControlState#getHistoryId} if this is the first registration
   * @param keepsOriginalState false in a logged command of release 0.2.0
   */
  record RegisterServer(
      ServerInfo info, long incarnation, long historyId, boolean keepsOriginalState)
      implements Command {}

  /**
   * Marks servers as down and updates assignments, in one step.
   *
   * @param downIncarnations the failed incarnation of each server
   * @param assignments each carries the version that it replaces; one whose id is unknown is added
   *     only if it is a dead-letter log
   */
  record Reassign(Map<String, Long> downIncarnations, List<Assignment> assignments)
      implements Command {}

  /**
   * Creates the next revision, unless another change has taken its number or its id.
   *
   * @param activeNanosByRevision earlier activations, which are applied first
   * @param assignments the instances of the new nodes
   * @param keepsReceipts whether the ingestors that it deletes become {@link ReceiptHolders}. False
   *     in a logged command of release 0.1.0
   * @param sharesSettings whether a node inherits the pause of the one that it replaces, and gives
   *     its sink settings to removed emitters with its id and destination, and whether the order of
   *     a redirect is checked. False in a logged command of feature level 1
   * @param redirectBacklog whether the emitters that the change moves take their backlogs along
   * @param idleGenerationsByPartitionId the partitions that must stay idle until their barriers,
   *     each with the generation whose primary has confirmed that. Another one prevents the commit
   */
  record CommitChange(
      Map<Long, Long> activeNanosByRevision,
      ChangeRecord change,
      GraphDelta delta,
      List<Assignment> assignments,
      boolean redirectBacklog,
      boolean keepsReceipts,
      boolean sharesSettings,
      Map<Long, Long> idleGenerationsByPartitionId)
      implements Command {}

  /** A commit that also changes which subscriptions the ingestors read. */
  record CommitSourceChange(CommitChange commit, List<SourceEdit> edits) implements Command {}

  /** Forgets a removed source that has finished. */
  record ReleaseSource(RemovedSource source) implements Command {}

  /** Deletes the logs of these {@link RetainedParents}. */
  record ReleaseParents(List<Long> ingestorKeys) implements Command {}

  /** Stops keeping the logs of these deleted ingestors for their receipts. */
  record ReleaseReceipts(List<Long> ingestorKeys) implements Command {}

  /** Stops keeping the logs of these junctions, whose children have copied their state. */
  record ReleaseState(List<Long> parentKeys) implements Command {}

  /** Records that the log has lost its entries, unless it has another generation by now. */
  record RecordLoss(long logId, long generation) implements Command {}

  /** Records a refusal, unless the id is taken. */
  record RefuseChange(ChangeRecord change) implements Command {}

  /** Records facts that the leader has derived from reports. */
  record RecordProgress(
      Map<Long, Long> activeNanosByRevision,
      List<SegmentId> retiredSegments,
      List<Report.GatePassed> gateTimes,
      List<Report.WindowsSplit> splits)
      implements Command {}

  /**
   * Applies and audits an operator command that the leader has validated.
   *
   * @param keepsReceipts whether a forced activation makes its deleted ingestors {@link
   *     ReceiptHolders}
   */
  record Administer(
      long commandId, String author, long epochNanos, AdminCommand command, boolean keepsReceipts)
      implements Command {}

  /** Reserves a cluster without revisions for a restore, and removes its dead-letter logs. */
  record ReserveCluster(long restoreId) implements Command {}

  /** Ends the reservation, if {@code restoreId} has it. */
  record CancelReservation(long restoreId) implements Command {}

  /**
   * Starts a restore epoch, because all data directories are copies from the cut of {@code gap}.
   */
  record RecordColdRestore(RestoreGap gap, long randomBits) implements Command {}

  /** Replaces the guard of a change, unless it has ended. */
  record UpdateGuard(long revision, Guard guard) implements Command {}

  /** Starts a replay, unless its id is taken. */
  record AddReplay(ReplayJob planned, long epochNanos) implements Command {}

  /** Cancels or continues a replay, unless {@code commandId} has been applied. */
  record SwitchReplay(
      String replayId, boolean isRunning, long epochNanos, long commandId, String author)
      implements Command {}

  /** Stores the progress of one part of a running replay. */
  record AdvanceReplay(Job.RunReplay job, ReplayPart part, long epochNanos) implements Command {}
}
