package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import com.google.common.primitives.Longs;
import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.SecretBinding;
import dev.penstock.server.inspection.BacklogCounter;
import dev.penstock.server.inspection.ClusterSample;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.inspection.InputCursors;
import dev.penstock.server.inspection.NodeStatus;
import dev.penstock.server.repair.BacklogRepair;
import dev.penstock.server.repair.DiscardStarts;
import dev.penstock.server.repair.RepairedTasks;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.HttpProblem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Shows and repairs the backlog of an emitter or a junction, and pauses it. */
final class BacklogEndpoints {
  private static final int MAX_BODY_BYTES = 4 << 20;

  private final ClusterServices services;
  private final NodeCalls nodeCalls;

  BacklogEndpoints(ClusterServices services) {
    this.services = services;
    nodeCalls = new NodeCalls(services.control());
  }

  List<Endpoint> getEndpoints() {
    return List.of(
        Endpoint.get("/v1/nodes/{id}/backlog", Permission.READ, this::getBacklog),
        createRepairEndpoint("redirect", this::createRedirect, "sink", "allowReorder", "idSuffix"),
        createRepairEndpoint(
            "reprocess",
            this::createReprocess,
            "allowReorder",
            "allowMixedRevisions",
            "idSuffix",
            "inputSuffixes"),
        createRepairEndpoint("discard", this::createDiscard, "all", "end", "dropRecords"),
        Endpoint.post("/v1/nodes/{id}/pause", Permission.CHANGE, call -> setPaused(call, true)),
        Endpoint.post("/v1/nodes/{id}/resume", Permission.CHANGE, call -> setPaused(call, false)));
  }

  private Endpoint createRepairEndpoint(
      String action,
      BiFunction<Call, RequestObject, AdminCommand> createCommand,
      String... ownProperties) {
    String[] properties =
        Stream.concat(
                Stream.of("id", "revision", "destinations", "beforeRevision"),
                Stream.of(ownProperties))
            .toArray(String[]::new);
    return Endpoint.post(
        "/v1/nodes/{id}/backlog/" + action,
        Permission.CHANGE,
        call -> {
          RequestObject body = call.readBody(MAX_BODY_BYTES, properties);
          new CommandRequest(services.control(), call, body)
              .runCommand(() -> createCommand.apply(call, body), () -> commitFences(call));
        });
  }

  /**
   * Throws a 503 unless the committed repair is certain to apply to what remains of the backlog.
   */
  private void commitFences(Call call) {
    boolean isFenced;
    try {
      isFenced = new RepairedTasks(services, nodeCalls.getRepairableFlows(call)).commitFences();
    } catch (HttpProblem problem) {
      // Any other status means that the repaired node has retired.
      isFenced = problem.getStatus() < 500;
    }
    if (!isFenced) {
      throw new HttpProblem(
          503,
          "The repair is committed, but an input log has not confirmed it, so a former task may still process a part of the backlog as before. To confirm it, repeat the request with the same id");
    }
  }

  private void getBacklog(Call call) {
    NodeFlows flows = nodeCalls.getRepairableFlows(call);
    NodePlacement placement = awaitResult(services.control().getNode(flows.node().nodeId()));
    BacklogCounter backlog = new BacklogCounter(services, flows, placement);
    ObjectNode document =
        Documents.createObject()
            .put("node", flows.node().nodeId())
            .put("revision", flows.revision())
            .put("removed", flows.removed())
            .put("paused", flows.paused())
            .put(
                "stateless",
                flows.isStatelessJunction()
                    && flows.segments().stream().noneMatch(segment -> segment.node().ownsLog()))
            .put("canDropRecords", flows.paused() && !flows.getStatelessJunctionKeys().isEmpty())
            .put("end", formatEnd(flows.revision(), backlog.getEndPositions()));
    if (!flows.removed() && flows.node().sink() != null) {
      document.put("destination", Objects.requireNonNull(flows.node().sink()).destination());
    }
    Map<String, String> sinkErrors = readRemovedSinkErrors(flows, placement);
    sinkErrors.putAll(new NodeStatus(placement, backlog.getSample()).getSinkErrors());
    Map<String, List<Inspector.Backlog>> cursorsByDestination = new LinkedHashMap<>();
    ArrayNode segments = document.putArray("segments");
    for (NodeFlows.Segment segment : flows.segments()) {
      List<Inspector.Backlog> parts = backlog.countSegment(segment);
      segments.add(renderSegment(segment, parts));
      if (segment.node().destination() != null && !segment.discarded()) {
        cursorsByDestination
            .computeIfAbsent(segment.node().destination(), _ -> new ArrayList<>())
            .addAll(parts);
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
    call.sendJson(document.put("complete", backlog.isComplete()));
  }

  /**
   * Returns, by destination, the errors of the removed emitters that had the id of {@code current}.
   */
  private Map<String, String> readRemovedSinkErrors(NodeFlows flows, NodePlacement current) {
    Map<String, String> errors = new TreeMap<>();
    if (flows.getNodeKeys().stream().anyMatch(key -> key != current.nodeKey())) {
      List<NodePlacement> removed =
          awaitResult(services.control().listNodes()).stream()
              .filter(node -> node.removed() && node.nodeId().equals(current.nodeId()))
              .toList();
      ClusterSample sample = new ClusterSample(services.inspector(), removed);
      removed.forEach(node -> errors.putAll(new NodeStatus(node, sample).getSinkErrors()));
    }
    return errors;
  }

  private static String formatEnd(long revision, Map<Long, Long> positions) {
    return revision
        + "r"
        + positions.entrySet().stream()
            .map(entry -> entry.getKey() + "." + entry.getValue())
            .collect(Collectors.joining("_"));
  }

  private static Map<Long, Long> parseEnd(RequestObject body, NodeFlows flows) {
    String[] parts = body.getString("end", MAX_BODY_BYTES).split("r", 2);
    if (parts.length < 2 || !parts[0].matches("\\d{1,18}")) {
      throw body.createProblem("end", "the 'end' of the node's backlog");
    }
    NodeCalls.requireUnchanged(
        new AdminCommand.RepairLimits(Long.parseLong(parts[0]), List.of()), flows);
    String text = parts[1];
    Map<Long, Long> positions = new TreeMap<>();
    for (String part : text.isEmpty() ? new String[0] : text.split("_", -1)) {
      List<Long> values =
          Stream.of(part.split("\\.", 2))
              .flatMap(value -> Stream.ofNullable(Longs.tryParse(value)))
              .toList();
      if (values.size() != 2) {
        throw body.createProblem("end", "the 'end' of the node's backlog");
      }
      positions.put(values.getFirst(), values.getLast());
    }
    return positions;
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

  private void setPaused(Call call, boolean paused) throws IOException {
    new CommandRequest(services.control(), call, call.readOptionalBody(MAX_BODY_BYTES))
        .runCommand(() ->
            new AdminCommand.PauseEmitter(
                nodeCalls.getRepairableFlows(call).node().nodeId(), paused));
  }

  /**
   * Returns a repair's limits, if the {@code revision} and {@code destinations} that it names hold.
   */
  private static AdminCommand.RepairLimits checkPreconditions(
      Call call, RequestObject body, NodeFlows flows) {
    AdminCommand.RepairLimits limits = NodeCalls.checkLimits(call, body, flows);
    if (body.has("destinations")) {
      List<String> expected = body.getStrings("destinations", "a list of destinations");
      for (NodeFlows.Segment segment : flows.segments()) {
        String destination = segment.node().destination();
        if (destination != null
            && !segment.discarded()
            && !expected.contains(destination)
            && (body.getFlag("all") || segment.isClosedBy(readBeforeRevision(body, flows)))) {
          throw new HttpProblem(
              409,
              "A backlog of %s now waits for %s, which is not in destinations=%s, so nothing was done; review the command again"
                  .formatted(flows.node().nodeId(), destination, expected));
        }
      }
    }
    return limits;
  }

  private AdminCommand createRedirect(Call call, RequestObject body) {
    NodeFlows flows = nodeCalls.getEmitterFlows(call);
    AdminCommand.RepairLimits limits = checkPreconditions(call, body, flows);
    long beforeRevision = readBeforeRevision(body, flows);
    if (flows.removed() && !body.has("sink")) {
      throw body.createProblem(
          "sink", "the new sink, because " + flows.node().nodeId() + " is removed");
    }
    JsonNode sink =
        body.has("sink")
            ? body.getValue("sink", JsonNode::isObject, "an object")
            : JsonMapper.shared().readTree(Objects.requireNonNull(flows.node().sink()).sinkJson());
    BacklogRepair repair =
        new BacklogRepair(
            services,
            flows,
            beforeRevision,
            body.getFlag("allowReorder"),
            SuffixProperties.readSuffixes(body, services.control()));
    repair.requireCompatibleSink(sink);
    requireGrantedSecrets(call, flows, sink);
    return repair.prepareRedirect(limits, sink);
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

  private AdminCommand createReprocess(Call call, RequestObject body) {
    NodeFlows flows = nodeCalls.getRepairableFlows(call);
    AdminCommand.RepairLimits limits = checkPreconditions(call, body, flows);
    long beforeRevision = readBeforeRevision(body, flows);
    return new BacklogRepair(
            services,
            flows,
            beforeRevision,
            body.getFlag("allowReorder"),
            SuffixProperties.readSuffixes(body, services.control()))
        .prepareReprocess(limits, body.getFlag("allowMixedRevisions"));
  }

  private AdminCommand createDiscard(Call call, RequestObject body) {
    NodeFlows flows = nodeCalls.getRepairableFlows(call);
    AdminCommand.RepairLimits limits = checkPreconditions(call, body, flows);
    String nodeId = flows.node().nodeId();
    Map<Long, Long> startNumbers = DiscardStarts.readStartNumbers(services, flows);
    if (!body.getFlag("all")) {
      if (body.has("end")) {
        throw body.createProblem("end", "none without all=true");
      }
      return new AdminCommand.DiscardBacklog(
          nodeId,
          readBeforeRevision(body, flows),
          Map.of(),
          false,
          limits,
          readStartPositions(body, flows),
          startNumbers);
    }
    if (body.has("beforeRevision")) {
      throw body.createProblem("beforeRevision", "none together with all=true");
    }
    return new AdminCommand.DiscardBacklog(
        nodeId,
        flows.revision(),
        body.has("end") ? parseEnd(body, flows) : BacklogRepair.readEndPositions(services, flows),
        true,
        limits,
        readStartPositions(body, flows),
        startNumbers);
  }

  /** Returns where the backlog starts that a stateless junction's consumers must skip, if any. */
  private Map<Long, Long> readStartPositions(RequestObject body, NodeFlows flows) {
    if (!body.getFlag("dropRecords") || flows.getStatelessJunctionKeys().isEmpty()) {
      return Map.of();
    }
    if (!flows.paused()) {
      throw new HttpProblem(
          409,
          "dropRecords=true needs a paused junction; pause " + flows.node().nodeId() + " first");
    }

    return new InputCursors(services.inspector(), flows)
        .findStartPositions(flows.getStatelessJunctionKeys());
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
}
