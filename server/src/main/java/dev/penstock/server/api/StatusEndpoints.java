package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.NodeKind;
import dev.penstock.server.inspection.ClusterSample;
import dev.penstock.server.inspection.DeadLetterReader;
import dev.penstock.server.inspection.NodeHealth;
import dev.penstock.server.inspection.NodeStatus;
import dev.penstock.server.inspection.NodeStatuses;
import dev.penstock.server.inspection.OperatorActions;
import dev.penstock.server.inspection.RetentionPlan;
import dev.penstock.server.inspection.RetentionReport;
import dev.penstock.server.inspection.UsageReport;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.HttpProblem;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Reads the state of servers, nodes and dead letters. */
final class StatusEndpoints {
  private static final long RATE_INTERVAL_MILLIS = 500;

  private final String serverName;
  private final ControlClient control;
  private final Inspector inspector;

  StatusEndpoints(String serverName, ControlClient control, Inspector inspector) {
    this.serverName = serverName;
    this.control = control;
    this.inspector = inspector;
  }

  List<Endpoint> getEndpoints() {
    return List.of(
        Endpoint.get(
            "/v1/cluster",
            Permission.READ,
            call -> call.sendJson(Documents.renderCluster(awaitResult(control.getCluster())))),
        Endpoint.get("/v1/identity", Permission.READ, this::getIdentity),
        Endpoint.get("/v1/nodes/{id}", Permission.READ, this::getNode),
        Endpoint.get("/v1/status", Permission.READ, this::getStatus),
        Endpoint.get("/v1/dead-letters", Permission.READ, this::getDeadLetters));
  }

  private void getIdentity(Call call) {
    ObjectNode document =
        Documents.createObject()
            .put("name", call.token().name())
            .put("role", Documents.formatEnum(call.token().role()))
            .put("server", serverName);
    Documents.putStrings(document, "scopes", call.token().scopes());
    call.sendJson(document);
  }

  /** Without a leader, fails with a problem that lists the servers which do not answer this one. */
  private ClusterView readCluster() {
    try {
      return awaitResult(control.getCluster());
    } catch (HttpProblem problem) {
      if (problem.getStatus() != 503) {
        throw problem;
      }
      List<ServerInfo> servers = control.listServers();
      Set<String> unreachable =
          new ClusterSample(inspector, servers.stream().map(ServerInfo::name), List.of())
              .getUnreachableServers();
      HttpProblem detailed =
          new HttpProblem(
              503,
              "%s. %s reaches %d of %d servers; unreachableServers=%s"
                  .formatted(
                      problem.getMessage(),
                      serverName,
                      servers.size() - unreachable.size(),
                      servers.size(),
                      unreachable));
      ArrayNode entries = detailed.getBody().putArray("servers");
      for (ServerInfo server : servers) {
        ObjectNode entry = entries.addObject().put("name", server.name());
        entry.put("state", unreachable.contains(server.name()) ? "unreachable" : "up");
        Documents.putStrings(
            entry,
            "roles",
            Stream.of("control", "data")
                .filter(role -> role.equals("data") ? server.data() : server.control())
                .toList());
      }
      throw detailed;
    }
  }

  private void getNode(Call call) {
    NodePlacement node = awaitResult(control.getNode(call.context().pathParam("id")));
    ClusterSample sample = new ClusterSample(inspector, List.of(node));
    NodeStatus status = new NodeStatus(node, sample);
    if (status.hasUpstreamOwner()) {
      List<NodePlacement> nodes = NodeStatuses.listUpstreamNodes(control, List.of(node));
      status = new NodeStatuses(nodes, new ClusterSample(inspector, nodes)).getStatus(node);
    }
    ObjectNode document = status.renderNode();
    // The placement does not name the servers of former partitions.
    new RetentionReport(
            node.kind() == NodeKind.INGESTOR && !node.formerKeys().isEmpty()
                ? RetentionPlan.sampleDataServers(control, inspector)
                : sample)
        .putRetention(document, node);
    call.sendJson(document);
  }

  private void getStatus(Call call) {
    call.allowParameters("pipeline");
    Set<String> pipelines = new HashSet<>(call.context().queryParams("pipeline"));
    ClusterView cluster = readCluster();
    ObjectNode document = Documents.renderCluster(cluster);
    List<NodePlacement> allNodes = awaitResult(control.listNodes());
    List<NodePlacement> nodes =
        allNodes.stream()
            .filter(node ->
                pipelines.isEmpty() || pipelines.contains(NodeIds.getPipeline(node.nodeId())))
            .sorted(Comparator.comparing(NodePlacement::nodeId))
            .toList();
    ClusterSample earlier = new ClusterSample(inspector, nodes);
    awaitResult(
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, RATE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
    // Any server may have rejected requests to an ingestor.
    ClusterSample sample =
        new ClusterSample(
            inspector,
            cluster.servers().stream()
                .filter(server -> server.state() != ClusterView.State.DOWN)
                .map(server -> server.info().name()),
            List.of());
    Documents.putStrings(document, "unreachableServers", sample.getUnreachableServers());
    NodeHealth health =
        new NodeHealth(
            cluster, allNodes, sample, call::isInScope, () -> OperatorActions.listActions(control));
    NodeStatuses statuses = new NodeStatuses(allNodes, sample);
    RetentionReport retention = new RetentionReport(sample);
    ArrayNode entries = document.putArray("nodes");
    for (NodePlacement node : nodes) {
      NodeStatus status = statuses.getStatus(node);
      ObjectNode entry = status.renderNode();
      status.putRates(entry, earlier);
      retention.putRetention(entry, node);
      health.putProblem(entry, node);
      entries.add(entry);
    }
    UsageReport.putUsage(
        document,
        nodes.stream().map(node -> NodeIds.getPipeline(node.nodeId())).collect(Collectors.toSet()),
        earlier,
        sample);
    call.sendJson(document);
  }

  private void getDeadLetters(Call call) {
    call.allowParameters("node", "after", "latest");
    Long after = call.findNumber("after");
    if (after != null && call.getFlag("latest")) {
      throw new HttpProblem(400, "Expected at most one of the query parameters after and latest");
    }
    String nodeId = call.context().queryParam("node");
    if (nodeId == null || !NodeIds.isValidId(nodeId)) {
      throw new HttpProblem(
          400, "Expected the query parameter node=pipeline.node, but found " + nodeId);
    }
    call.requireScope(NodeIds.getPipeline(nodeId));
    DeadLetterReader reader = new DeadLetterReader(control, inspector);
    Inspector.DeadLetterPage page =
        call.getFlag("latest")
            ? reader.readLatestPage(nodeId)
            : reader.readPage(nodeId, Objects.requireNonNullElse(after, 0L));
    ObjectNode document = Documents.createObject();
    ArrayNode records = document.putArray("records");
    for (RecordFailure failure : page.records()) {
      records
          .addObject()
          .put("id", failure.id())
          .put("revision", failure.revision())
          .put("node", nodeId)
          .put("error", failure.error())
          .putRawValue("data", new RawValue(failure.dataJson()));
    }
    if (page.endOffset() != null) {
      document.put("end", page.endOffset().toString()).put("count", page.letterCount());
    }
    call.sendJson(document.put("next", Long.toString(page.nextOffset())));
  }
}
