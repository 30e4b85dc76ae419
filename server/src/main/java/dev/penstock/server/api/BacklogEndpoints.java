package dev.penstock.server.api;

import static dev.penstock.server.api.Futures.awaitResult;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.Mark;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.Planner;
import dev.penstock.graph.SecretBinding;
import dev.penstock.slice.SliceItem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Shows and repairs the backlog of an emitter or a junction, and pauses it. */
final class BacklogEndpoints {
  private static final int MAX_BODY_BYTES = 64 * 1024;

  private final RepairServices services;

  BacklogEndpoints(RepairServices services) {
    this.services = services;
  }

  List<Endpoint> getEndpoints() {
    return List.of(
        Endpoint.get("/v1/nodes/{id}/backlog", Permission.READ, this::getBacklog),
        Endpoint.post("/v1/nodes/{id}/backlog/redirect", Permission.CHANGE, this::redirectBacklog),
        Endpoint.post(
            "/v1/nodes/{id}/backlog/reprocess", Permission.CHANGE, this::reprocessBacklog),
        Endpoint.post("/v1/nodes/{id}/backlog/discard", Permission.CHANGE, this::discardBacklog),
        Endpoint.post("/v1/nodes/{id}/pause", Permission.CHANGE, call -> setPaused(call, true)),
        Endpoint.post("/v1/nodes/{id}/resume", Permission.CHANGE, call -> setPaused(call, false)));
  }

  private void getBacklog(Call call) {
    NodeFlows flows = services.getRepairableFlows(call);
    NodePlacement placement = awaitResult(services.control().getNode(flows.node().nodeId()));
    ClusterSample sample =
        new ClusterSample(
            services.inspector(),
            Stream.concat(
                flows.inputLogs().stream().map(SliceItem.Location::primary),
                placement.instances().stream().map(NodePlacement.Instance::primary)));
    BacklogSample backlog = new BacklogSample(flows, sample);
    ObjectNode document =
        Documents.createObject()
            .put("node", flows.node().nodeId())
            .put("revision", flows.revision())
            .put("removed", flows.removed())
            .put("paused", flows.paused())
            .put("complete", backlog.isComplete());
    if (!flows.removed() && flows.node().sink() != null) {
      document.put("destination", Objects.requireNonNull(flows.node().sink()).destination());
    }
    Map<String, String> sinkErrors = new NodeStatus(placement, sample).getSinkErrors();
    Map<String, List<Inspector.Backlog>> cursorsByDestination = new LinkedHashMap<>();
    ArrayNode segments = document.putArray("segments");
    for (NodeFlows.Segment segment : flows.segments()) {
      segments.add(renderSegment(segment, backlog.getCursors(segment)));
      if (segment.node().destination() != null && !segment.discarded()) {
        cursorsByDestination
            .computeIfAbsent(segment.node().destination(), _ -> new ArrayList<>())
            .addAll(backlog.getCursors(segment));
      }
    }
    ArrayNode destinations = document.putArray("destinations");
    cursorsByDestination.forEach((destination, cursors) -> {
      ObjectNode entry =
          putCounts(destinations.addObject().put("destination", destination), cursors);
      if (sinkErrors.containsKey(destination)) {
        entry.put("error", sinkErrors.get(destination));
      }
    });
    call.sendJson(document);
  }

  private static ObjectNode renderSegment(
      NodeFlows.Segment segment, List<Inspector.Backlog> partitions) {
    ObjectNode document =
        Documents.createObject()
            .put("ingestor", segment.ingestorId())
            .put("fromRevision", segment.openRevision());
    if (segment.closeRevision() != 0) {
      document.put("beforeRevision", segment.closeRevision());
    }
    document
        .put("destination", Objects.requireNonNullElse(segment.node().destination(), ""))
        .put(
            "format",
            segment.node().destination() == null
                ? ""
                : readLogic(segment).path("format").asString("json"))
        .put("discarded", segment.discarded());
    return putCounts(document, partitions);
  }

  private static ObjectNode putCounts(ObjectNode document, List<Inspector.Backlog> partitions) {
    return document
        .put("records", partitions.stream().mapToLong(Inspector.Backlog::recordCount).sum())
        .put("bytes", partitions.stream().mapToLong(Inspector.Backlog::sizeBytes).sum())
        .put(
            "ageSeconds",
            partitions.stream().mapToLong(Inspector.Backlog::ageNanos).max().orElse(0) / 1e9);
  }

  private void setPaused(Call call, boolean paused) {
    runCommand(
        call,
        new AdminCommand.PauseEmitter(services.getRepairableFlows(call).node().nodeId(), paused));
  }

  private void redirectBacklog(Call call) throws IOException {
    NodeFlows flows = services.getEmitterFlows(call);
    RequestObject body = call.readBody(MAX_BODY_BYTES, "beforeRevision", "sink", "allowReorder");
    long beforeRevision = readBeforeRevision(body, flows);
    if (flows.removed() && !body.has("sink")) {
      throw body.createProblem(
          "sink", "the new sink, because " + flows.node().nodeId() + " is removed");
    }
    JsonNode sink =
        body.has("sink")
            ? body.getValue("sink", JsonNode::isObject, "an object")
            : JsonMapper.shared().readTree(Objects.requireNonNull(flows.node().sink()).sinkJson());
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
    requireGrantedSecrets(call, flows, sink);
    String destination = services.connectors().getDestination(sink);
    if (!body.getFlag("allowReorder")) {
      new ReorderCheck(services, flows, destination)
          .requireOrder(segment -> segment.isClosedBy(beforeRevision));
    }
    runCommand(
        call,
        new AdminCommand.RedirectBacklog(
            flows.node().nodeId(), beforeRevision, destination, sink.toString()));
  }

  /** A token with scopes may use a secret only as its pipelines already do. */
  private void requireGrantedSecrets(Call call, NodeFlows flows, JsonNode sink) {
    List<SecretBinding> bindings = new ArrayList<>(SecretBinding.findInConnector(sink));
    bindings.removeAll(SecretBinding.findInDefinition(flows.node().definitionJson()));
    if (call.token().scopes().isEmpty() || bindings.isEmpty()) {
      return;
    }
    awaitResult(services.control().getGraph(null))
        .definitionJsonByNodeId()
        .forEach((nodeId, definitionJson) -> {
          if (call.isInScope(NodeIds.getPipeline(nodeId))) {
            bindings.removeAll(SecretBinding.findInDefinition(definitionJson));
          }
        });
    if (!bindings.isEmpty()) {
      throw new HttpProblem(
          403,
          "Cannot redirect the backlog: "
              + bindings.getFirst().describeRefusal(call.token().scopes()));
    }
  }

  private void reprocessBacklog(Call call) throws IOException {
    NodeFlows flows = services.getRepairableFlows(call);
    RequestObject body = call.readBody(MAX_BODY_BYTES, "beforeRevision", "allowReorder");
    long beforeRevision = readBeforeRevision(body, flows);
    GraphNode.Sink sink = flows.node().sink();
    if (sink != null && !flows.removed() && !body.getFlag("allowReorder")) {
      List<Long> ingestorKeys =
          flows.flows().stream().map(flow -> flow.getIngestor().nodeKey()).toList();
      new ReorderCheck(services, flows, sink.destination())
          .requireOrder(segment ->
              segment.isClosedBy(beforeRevision) && ingestorKeys.contains(segment.ingestorKey()));
    }
    runCommand(call, new AdminCommand.ReprocessBacklog(flows.node().nodeId(), beforeRevision));
  }

  private void discardBacklog(Call call) throws IOException {
    NodeFlows flows = services.getRepairableFlows(call);
    RequestObject body = call.readBody(MAX_BODY_BYTES, "beforeRevision", "all");
    String nodeId = flows.node().nodeId();
    if (!body.getFlag("all")) {
      runCommand(
          call, new AdminCommand.DiscardBacklog(nodeId, readBeforeRevision(body, flows), Map.of()));
      return;
    }
    if (body.has("beforeRevision")) {
      throw body.createProblem("beforeRevision", "none together with all=true");
    }
    Map<Long, Long> positions = new TreeMap<>();
    for (FlowGraph flow : flows.flows()) {
      for (SliceItem.Location partition : flow.getLogs(flow.getIngestor().nodeKey())) {
        long endOffset = new LogReader(services.inspector(), partition).readBounds().endOffset();
        positions.put(partition.logId(), Mark.getPosition(endOffset - 1));
      }
    }
    runCommand(call, new AdminCommand.DiscardBacklog(nodeId, flows.revision(), positions));
  }

  /** Returns {@code beforeRevision}, by default the current one, if it selects a segment. */
  private static long readBeforeRevision(RequestObject body, NodeFlows flows) {
    long revision =
        body.has("beforeRevision")
            ? body.getNumber("beforeRevision", flows.revision())
            : flows.revision();
    if (flows.segments().stream().noneMatch(segment -> segment.isClosedBy(revision))) {
      throw new HttpProblem(
          409,
          flows.node().nodeId() + " has no backlog under logic from before revision " + revision);
    }
    return revision;
  }

  private static ObjectNode readLogic(NodeFlows.Segment segment) {
    return JsonMapper.shared().readTree(segment.node().logicJson()).asObject();
  }

  private void runCommand(Call call, AdminCommand command) {
    awaitResult(services.control().runCommand(call.token().name(), command));
    call.sendJson(Documents.createObject().put("committed", true));
  }
}
