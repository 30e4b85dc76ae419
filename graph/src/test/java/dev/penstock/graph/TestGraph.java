package dev.penstock.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.Problem;
import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.step.JunctionCompiler;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.JsonNode;

/** A graph that tests edit through a real planner. Definitions are written with single quotes. */
final class TestGraph {
  static final String METERS =
      "{'kind':'ingestor','key':'meter','schema':{'meter':'string','kwh':'double'}}";

  private Planner planner;
  private Graph graph = Graph.EMPTY;
  private long seed;

  /** Sinks whose destination is their {@code url}. */
  private static final class UrlConnectors implements Connectors {
    @Override
    public List<Problem> validateEmitter(JsonNode emitter, Schema schema) {
      return emitter.path("sink").has("url")
          ? List.of()
          : List.of(new Problem("sink.url", "Missing"));
    }

    @Override
    public List<Problem> validateSource(JsonNode ingestor, Schema schema) {
      return List.of();
    }

    @Override
    public List<Problem> validateEdit(JsonNode definition, Schema schema) {
      return definition.path("sink").has("undeclared")
          ? List.of(new Problem("sink.limit", "Missing"))
          : List.of();
    }

    @Override
    public String getDestination(JsonNode sink) {
      return sink.path("url").asString();
    }

    @Override
    public List<Problem> checkEmitter(JsonNode emitter, Schema schema) {
      return List.of();
    }

    @Override
    public SinkConnection openSink(String nodeId, JsonNode sink) {
      throw new AssertionError("Planning opened a sink");
    }
  }

  TestGraph() {
    this(new JunctionCompiler());
  }

  TestGraph(JunctionCompiler compiler) {
    planner = new Planner(compiler, new UrlConnectors());
  }

  static Operation put(String nodeId, String definition) {
    return Operation.put(nodeId, definition.replace('\'', '"'));
  }

  static Operation putRelay(String nodeId, String... inputs) {
    return put(nodeId, "{'kind':'relay','inputs':" + formatList(inputs) + "}");
  }

  /** Puts a junction; {@code properties} are JSON members. */
  static Operation putJunction(String nodeId, String properties, String... inputs) {
    return put(
        nodeId, "{'kind':'junction','inputs':" + formatList(inputs) + "," + properties + "}");
  }

  static Operation putEmitter(String nodeId, String url, String... inputs) {
    return put(
        nodeId,
        "{'kind':'emitter','inputs':" + formatList(inputs) + ",'sink':{'url':'" + url + "'}}");
  }

  static String formatList(String... values) {
    return "['" + String.join("','", values) + "']";
  }

  /** Returns each gate as {@code node<-ingestor,ingestor}. */
  static List<String> formatGates(PlanResult.Plan plan) {
    return plan.summary().gates().stream()
        .map(gate -> gate.node() + "<-" + String.join(",", gate.ingestors()))
        .toList();
  }

  void setRestoration(String nodeId, Restoration restoration) {
    planner = planner.withRestorations(Map.of(nodeId, restoration));
  }

  void clearRestorations() {
    planner = planner.withRestorations(Map.of());
  }

  void setMaxExpressionVersion(int version) {
    planner = planner.withMaxExpressionVersion(version);
  }

  /** Gives a node the logic that an earlier release has stored. */
  void replaceLogic(String nodeId, String logicJson) {
    GraphNode node = getNode(nodeId);
    GraphNode stored =
        new GraphNode(
            node.nodeId(),
            node.nodeKey(),
            node.kind(),
            node.definitionJson(),
            logicJson,
            node.inputs(),
            node.server(),
            node.partitionCount(),
            node.maxBacklogBytes(),
            node.ownsLog(),
            node.inputSchema(),
            node.outputSchema(),
            node.routeNames(),
            node.keyFields(),
            node.depth(),
            node.state(),
            node.sink(),
            node.expressionVersion(),
            node.idSuffixes(),
            List.of());
    graph = graph.apply(new GraphDelta(List.of(stored), List.of())).graph();
  }

  /** Gives an emitter the plain ids that an earlier release has planned. */
  void removeSuffixes(String nodeId) {
    makeSuffixesImplicit(nodeId, List.of());
  }

  /** Stores an emitter as release 0.3.0 did. */
  void makeSuffixesImplicit(String nodeId, List<Long> suffixedIngestorKeys) {
    GraphNode node = getNode(nodeId);
    GraphNode.Sink sink = Objects.requireNonNull(node.sink());
    GraphNode stored =
        node.withIdSuffixes(null)
            .withSink(
                new GraphNode.Sink(sink.sinkJson(), sink.destination(), suffixedIngestorKeys));
    graph = graph.apply(new GraphDelta(List.of(stored), List.of())).graph();
  }

  void replaceSuffixes(String nodeId, Map<Long, FlowSuffixes> byIngestor) {
    GraphNode stored = getNode(nodeId).withIdSuffixes(new IdSuffixes(null, byIngestor));
    graph = graph.apply(new GraphDelta(List.of(stored), List.of())).graph();
  }

  Graph getGraph() {
    return graph;
  }

  GraphNode getNode(String nodeId) {
    return Objects.requireNonNull(graph.findNode(nodeId));
  }

  /** Returns the id suffixes on the inputs of the flow from {@code ingestorId}. */
  List<String> getSuffixes(String ingestorId, String nodeId) {
    Flow flow = Objects.requireNonNull(graph.getFlows(nodeId).get(getNode(ingestorId).nodeKey()));
    return flow.getNode().inputs().stream().map(FlowNode.Input::idSuffix).toList();
  }

  PlanResult planWithin(long maxCost, Operation... operations) {
    return planner.planWithin(maxCost, graph, List.of(operations), ++seed);
  }

  PlanResult plan(Operation... operations) {
    return planner.plan(graph, List.of(operations), ++seed);
  }

  PlanResult.Plan commit(Operation... operations) {
    return commit(plan(operations));
  }

  PlanResult.Plan commit(PlanResult result) {
    assertThat(result).isInstanceOf(PlanResult.Plan.class);
    PlanResult.Plan plan = (PlanResult.Plan) result;
    graph = plan.graph();
    return plan;
  }

  /** Returns the problems of a change that must be refused. */
  List<String> findProblems(Operation... operations) {
    PlanResult result = plan(operations);
    assertThat(result).isInstanceOf(PlanResult.Invalid.class);
    return ((PlanResult.Invalid) result).problems().stream().map(NodeProblem::formatLine).toList();
  }
}
