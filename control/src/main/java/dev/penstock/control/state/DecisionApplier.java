package dev.penstock.control.state;

import dev.penstock.control.protocol.TokenEdit;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a committed {@link Decision} to the state. It validates and chooses nothing. */
public final class DecisionApplier {
  private final ControlState state;
  private final List<PlannedEdit> plannedEdits;
  private @Nullable GraphEdit graphEdit;

  private DecisionApplier(ControlState state, List<PlannedEdit> plannedEdits) {
    this.state = state;
    this.plannedEdits = plannedEdits;
  }

  /**
   * Returns false, with no effect, if {@code decision} was computed on another state.
   *
   * @param plannedEdits only save time
   */
  public static boolean applyDecision(
      ControlState state, Decision decision, List<PlannedEdit> plannedEdits) {
    state.appliedEntries.addEntry(decision.term(), decision.sequence());
    if (decision.baseSequence() != state.decisionSequence) {
      return false;
    }
    state.decisionSequence = decision.sequence();
    decision.updates().forEach(new DecisionApplier(state, plannedEdits)::writeTable);
    return true;
  }

  /** Applies one update that is no {@link TableUpdate.CutFlows}. */
  public static void applyUpdate(ControlState state, TableUpdate update) {
    new DecisionApplier(state, List.of()).writeTable(update);
  }

  private void writeTable(TableUpdate update) {
    switch (update) {
      case TableUpdate.SetIdentity(int level, long historyId) ->
          state.setIdentity(level, historyId);
      case TableUpdate.SetRestoreId(long restoreId) -> state.setRestoreId(restoreId);
      case TableUpdate.SetRestores(var gaps, var sourceKeys) -> state.setRestores(gaps, sourceKeys);
      case TableUpdate.PutLineage(var lineage) -> state.lineages.putLineage(lineage);
      case TableUpdate.SetServer(String name, var server) -> {
        if (server == null) {
          state.removeServer(name);
        } else {
          state.putServer(server);
        }
      }
      case TableUpdate.SetAssignment(long id, var assignment) ->
          state.assignments.put(id, assignment);
      case TableUpdate.SetNode(long nodeKey, var node) -> {
        if (node == null) {
          state.removeNode(state.getNode(nodeKey));
        } else {
          state.putNode(node);
        }
      }
      case TableUpdate.SetRecovery(long nodeKey, var recovery) ->
          state.putRecovery(nodeKey, recovery);
      case TableUpdate.EditGraph(var delta) -> {
        PlannedEdit planned = PlannedEdit.findOrCompute(plannedEdits, state.graph, delta);
        graphEdit = planned.edit();
        state.editGraph(planned);
      }
      case TableUpdate.CutFlows(long revision) ->
          state.cutFlows(Objects.requireNonNull(graphEdit), revision);
      case TableUpdate.SetProgram(String signature, var node) ->
          state.flows.setProgram(signature, node);
      case TableUpdate.SpliceFlow splice ->
          state.flows.put(splice.applyTo(state.flows.find(splice.inserted().id())));
      case TableUpdate.RedirectSegments redirect ->
          state.flows.replaceVersions(RedirectedVersions.deriveFlow(state.flows, redirect));
      case TableUpdate.SetPendingChange(long revision, var change) -> {
        if (change == null) {
          state.removePendingChange(Objects.requireNonNull(state.findPendingChange(revision)));
        } else {
          state.addPendingChange(
              change.replaceSignatures(
                  (id, signature) -> signature.isEmpty() ? state.getOpenSignature(id) : signature));
        }
      }
      case TableUpdate.AddChange(var change) -> state.history.add(change);
      case TableUpdate.MarkActive(long revision, long epochNanos) ->
          state.history.markActive(revision, epochNanos);
      case TableUpdate.SetGuard(long revision, var guard) ->
          state.history.setGuard(revision, guard);
      case TableUpdate.AddRepair(long revision, var event) ->
          state.history.addRepair(revision, event);
      case TableUpdate.SetReplay(String id, var replay) -> state.replays.setReplay(id, replay);
      case TableUpdate.SetReplayPart(var job, var part) -> state.replays.setPart(job, part);
      case TableUpdate.AddGateTime(var gate) -> state.history.addGateTime(gate);
      case TableUpdate.SetToken(String secretHash, var token) ->
          state.access.editTokens(List.of(new TokenEdit(secretHash, token)));
      case TableUpdate.EditTokens(var edits) -> state.access.editTokens(edits);
      case TableUpdate.AddTrust(var addition) -> state.access.extendTrust(addition);
      case TableUpdate.AddAuditRecord(long commandId, var auditRecord) ->
          state.access.addAuditRecord(commandId, auditRecord);
      case TableUpdate.PutSinkUse(var use) -> state.sinkUses.putUse(use);
      case TableUpdate.RemoveSinkUse(var use) -> state.sinkUses.removeUse(use);
      case TableUpdate.SetReceiptHolder(long ingestorKey, var holder) -> {
        if (holder == null) {
          state.receiptHolders.remove(state.getNode(ingestorKey));
        } else {
          state.receiptHolders.add(holder);
        }
      }
      case TableUpdate.SetRemovedSource(var source, boolean present) ->
          state.removedSources.update(source, present);
    }
  }
}
