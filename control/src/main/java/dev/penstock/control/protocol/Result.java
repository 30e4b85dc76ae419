package dev.penstock.control.protocol;

import dev.penstock.control.api.ArchivedState;
import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.CandidateFlows;
import dev.penstock.control.api.CapturedState;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.GraphView;
import dev.penstock.control.api.IdPeriod;
import dev.penstock.control.api.IngestorLocation;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.RestoredInstance;
import dev.penstock.control.api.Token;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.SliceItem;
import java.util.List;

/** The answer to a {@link Call}. */
public sealed interface Result {
  record Done() implements Result {}

  record Failure(ControlException.Code code, String detail) implements Result {}

  /** The receiver does not lead, or has stopped leading. The call may have had an effect. */
  record NotLeader() implements Result {}

  record Changes(List<ChangeView> changes) implements Result {}

  record Definitions(GraphView graph) implements Result {}

  record Nodes(List<NodePlacement> nodes) implements Result {}

  /** {@code holdId} is 0 unless the call has started a hold. */
  record Flows(NodeFlows flows, long holdId) implements Result {}

  record Versions(List<FlowNode> nodes) implements Result {}

  record IdPeriods(List<IdPeriod> periods) implements Result {}

  record Candidate(CandidateFlows flows) implements Result {}

  record LogLocation(SliceItem.Location location) implements Result {}

  record Ingestor(IngestorLocation location) implements Result {}

  record Cluster(ClusterView cluster) implements Result {}

  record AuditRecords(List<AuditRecord> records) implements Result {}

  record Tokens(List<Token> tokens) implements Result {}

  record Captured(CapturedState state) implements Result {}

  record Archived(ArchivedState state) implements Result {}

  record RestorePlan(List<RestoredInstance> instances) implements Result {}

  record UsedTables(List<String> hashes) implements Result {}

  record Replays(List<ReplayJob> replays) implements Result {}
}
