package dev.penstock.server.repair;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.EmitterHold;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.Planner;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.response.HttpProblem;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/**
 * Prepares the command that repairs the segments which closed at or before {@code beforeRevision},
 * with what only the data servers know. Blocks.
 */
public record BacklogRepair(
    ClusterServices services,
    NodeFlows flows,
    long beforeRevision,
    boolean allowReorder,
    StatedSuffixes suffixes) {
  /** Throws a 400 unless {@code sink} can take the format of each segment. */
  public void requireCompatibleSink(JsonNode sink) {
    Planner planner = new Planner(services.compiler(), services.connectors());
    for (NodeFlows.Segment segment : flows.segments()) {
      String problem =
          segment.isClosedBy(beforeRevision)
              ? planner.findSinkProblem(segment.node(), sink.toString())
              : null;
      if (problem != null) {
        throw new HttpProblem(
            400,
            "The sink cannot take the backlog of revision "
                + segment.openRevision()
                + ": "
                + problem);
      }
    }
  }

  /** Holds the emitter until the command has run, unless {@code allowReorder} is set. */
  public AdminCommand prepareRedirect(AdminCommand.RepairLimits limits, JsonNode sink) {
    String destination = services.connectors().getDestination(sink);
    if (!allowReorder) {
      limits =
          limits.withHold(
              ReorderCheck.requireOrder(
                  services, flows, destination, segment -> segment.isClosedBy(beforeRevision)));
    }
    return new AdminCommand.RedirectBacklog(
        flows.node().nodeId(),
        beforeRevision,
        destination,
        sink.toString(),
        limits,
        suffixes.emitterSuffix());
  }

  /** Holds the node until the command has run, if the command depends on its cursors. */
  public AdminCommand prepareReprocess(
      AdminCommand.RepairLimits limits, boolean allowMixedRevisions) {
    RepairedTasks tasks = new RepairedTasks(services, flows);
    long firstRevision = tasks.findFirstRevision();
    GraphNode.Sink sink = flows.node().sink();
    if (sink != null && !flows.removed() && !allowReorder) {
      Set<Long> streamKeys = flows.getOpenStreamKeys();
      limits =
          limits.withHold(
              ReorderCheck.requireOrder(
                  services,
                  flows,
                  sink.destination(),
                  segment ->
                      segment.isClosedBy(beforeRevision)
                          && streamKeys.contains(segment.ingestorKey())));
    }
    Map<Long, Long> consumedNumbers = Map.of();
    if (flows.isStatelessJunction()) {

      EmitterHold hold = awaitResult(services.control().holdEmitter(flows.node().nodeId()));
      limits = limits.withHold(hold.holdId());
      consumedNumbers = HeldConsumers.findRecordNumbers(hold.flows(), tasks.readHeldLanes());
    }

    return new AdminCommand.ReprocessBacklog(
        flows.node().nodeId(),
        beforeRevision,
        limits,
        consumedNumbers,
        allowMixedRevisions,
        firstRevision,
        allowReorder,
        suffixes.emitterSuffix(),
        suffixes.suffixesByInput());
  }

  public static Map<Long, Long> readEndPositions(ClusterServices services, NodeFlows flows) {
    Map<Long, Long> positions = new TreeMap<>();
    Set<Long> streamKeys = flows.getOpenStreamKeys();
    flows.flows().stream()
        .flatMap(flow -> flow.logs().stream())
        .filter(log -> streamKeys.contains(FlowNode.getNodeKey(log.logId())))
        .distinct()
        .forEach(log ->
            positions.put(
                log.logId(),
                new LogReader(services.inspector(), log).readBounds().getEndPosition()));
    return positions;
  }
}
