package dev.penstock.control.state;

import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.Token;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphDelta;
import dev.penstock.protocol.Release;
import dev.penstock.slice.Report;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of the replicated state.
 *
 * @param storedFlows replaces {@code flows} and {@code programs} from feature level 2
 */
public record Snapshot(
    GraphDelta graph,
    List<ServerRecord> servers,
    List<Assignment> assignments,
    List<NodeRecord> nodes,
    List<FlowRecord> flows,
    List<FlowNode> programs,
    @Nullable StoredFlows storedFlows,
    List<PendingRecord> pendingChanges,
    List<ChangeRecord> changes,
    List<Report.GatePassed> gateTimes,
    Map<String, Token> tokensByHash,
    Map<Long, AuditRecord> auditRecords,
    List<PlainIdClaim> plainIdClaims,
    List<SinkUse> sinkUses,
    long[] expiredChangeIdFilter,
    List<ReceiptHolders.ReceiptHolder> receiptHolders) {

  /** Copies references only; the returned supplier may run on another thread. */
  static Supplier<Snapshot> capture(ControlState state) {
    Graph graph = state.graph;
    List<ServerRecord> servers = List.copyOf(state.getServers());
    List<Assignment> assignments = List.copyOf(state.assignments.getAll());
    List<NodeRecord> nodes = List.copyOf(state.getNodes());
    List<FlowRecord> flows = List.copyOf(state.flows.getAll());
    List<FlowNode> programs = state.flows.copyPrograms();
    List<PendingRecord> pendingChanges = List.copyOf(state.getPendingChanges());
    List<ChangeRecord> changes = state.history.copyAll();
    List<Report.GatePassed> gateTimes = state.history.copyGateTimes();
    Map<String, Token> tokens = state.access.getTokensByHash();
    Map<Long, AuditRecord> auditRecords = state.access.copyAuditRecords();
    List<PlainIdClaim> plainIdClaims = state.plainIds.copyClaims();
    List<SinkUse> sinkUses = state.sinkUses.copyUses();
    List<ReceiptHolders.ReceiptHolder> receiptHolders = List.copyOf(state.receiptHolders.getAll());
    long[] expiredChangeIdFilter = state.history.expiredIds.getFilter();
    boolean isCompact = state.featureLevel >= Release.SECOND_FEATURE_LEVEL;
    return () ->
        new Snapshot(
            graph.toDelta(),
            servers,
            assignments,
            nodes,
            isCompact ? List.of() : flows,
            isCompact ? List.of() : programs,
            isCompact ? StoredFlows.encodeFlows(flows, programs) : null,
            pendingChanges,
            changes,
            gateTimes,
            tokens,
            auditRecords,
            plainIdClaims,
            sinkUses,
            expiredChangeIdFilter,
            receiptHolders);
  }

  /** Adds what was captured to a new state. */
  void restoreInto(ControlState state) {
    state.graph = Graph.EMPTY.apply(graph).graph();
    servers.forEach(state::putServer);
    assignments.forEach(assignment -> state.assignments.put(assignment.id(), assignment));
    nodes.forEach(state::putNode);
    state.flows.addPrograms(programs);
    flows.forEach(state.flows::put);
    if (storedFlows != null) {
      storedFlows.restoreInto(state.flows);
    }
    pendingChanges.forEach(state::addPendingChange);
    state.history.expiredIds.restoreFilter(expiredChangeIdFilter);
    changes.forEach(state.history::add);
    gateTimes.forEach(state.history::addGateTime);
    state.access.editTokens(tokens -> tokens.putAll(tokensByHash));
    auditRecords.forEach(state.access::addAuditRecord);
    plainIdClaims.forEach(state.plainIds::addClaim);
    sinkUses.forEach(state.sinkUses::putUse);
    receiptHolders.forEach(state.receiptHolders::add);
  }
}
