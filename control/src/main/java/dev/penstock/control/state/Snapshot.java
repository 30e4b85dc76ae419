package dev.penstock.control.state;

import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.Token;
import dev.penstock.control.api.TrustPolicy;
import dev.penstock.control.protocol.TokenSet;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphDelta;
import dev.penstock.slice.Report;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of the replicated state.
 *
 * @param flows empty, except from releases before 0.3.0
 * @param programs likewise
 * @param tokensByHash empty, except from releases before 0.4.0
 * @param tokens null from those
 * @param trust likewise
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
    @Nullable TokenSet tokens,
    @Nullable TrustPolicy trust,
    long restoreId,
    Map<Long, AuditRecord> auditRecords,
    List<PlainIdClaim> plainIdClaims,
    List<SinkUse> sinkUses,
    long[] expiredChangeIdFilter,
    List<ReceiptHolders.ReceiptHolder> receiptHolders) {

  /** Copies references only; the returned supplier may run on another thread. */
  static Supplier<Snapshot> capture(ControlState state) {
    return capture(
        state, state.graph, List.copyOf(state.flows.getAll()), state.flows.copyPrograms());
  }

  /** Omits the graph and the flows, which are costly to encode. */
  static Supplier<Snapshot> captureTables(ControlState state) {
    return capture(state, Graph.EMPTY, List.of(), List.of());
  }

  private static Supplier<Snapshot> capture(
      ControlState state, Graph graph, List<FlowRecord> flows, List<FlowNode> programs) {
    List<ServerRecord> servers = List.copyOf(state.getServers());
    List<Assignment> assignments = List.copyOf(state.assignments.getAll());
    List<NodeRecord> nodes = List.copyOf(state.getNodes());
    List<PendingRecord> pendingChanges = List.copyOf(state.getPendingChanges());
    List<ChangeRecord> changes = state.history.copyAll();
    List<Report.GatePassed> gateTimes = state.history.copyGateTimes();
    TokenSet tokens = state.access.getTokens();
    long restoreId = state.getRestoreId();
    TrustPolicy trust = state.access.getTrust();
    Map<Long, AuditRecord> auditRecords = state.access.copyAuditRecords();

    List<PlainIdClaim> plainIdClaims = List.copyOf(state.getPlainIdClaims());
    List<SinkUse> sinkUses = state.sinkUses.copyUses();
    List<ReceiptHolders.ReceiptHolder> receiptHolders = List.copyOf(state.receiptHolders.getAll());
    long[] expiredChangeIdFilter = state.history.expiredIds.getFilter();
    return () ->
        new Snapshot(
            graph.toDelta(),
            servers,
            assignments,
            nodes,
            List.of(),
            List.of(),
            StoredFlows.encodeFlows(flows, programs),
            pendingChanges,
            changes,
            gateTimes,
            Map.of(),
            tokens,
            trust,
            restoreId,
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
    state.access.restoreTokens(tokens == null ? TokenSet.fromMap(tokensByHash) : tokens);
    state.access.extendTrust(Objects.requireNonNullElse(trust, TrustPolicy.EMPTY));
    state.setRestoreId(restoreId);
    auditRecords.forEach(state.access::addAuditRecord);

    state.getPlainIdClaims().addAll(plainIdClaims);
    sinkUses.forEach(state.sinkUses::putUse);
    receiptHolders.forEach(state.receiptHolders::add);
  }
}
