package dev.penstock.graph;

import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.WorkMeter;
import dev.penstock.operator.expression.ExpressionVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Creates the flows through one node, with their signatures and id suffixes. */
final class FlowFactory {
  private static final int COST_PER_FIELD = 100;
  private static final int COST_PER_EDGE = 2000;

  private final GraphNode node;
  private final OverlapAnalysis overlaps;
  private final long stateId;
  private final String logicJson;
  private final @Nullable String destination;
  private final boolean tracesKey;
  private final String versionHash;

  FlowFactory(GraphNode node, OverlapAnalysis overlaps) {
    this.node = node;
    this.overlaps = overlaps;
    stateId = node.state() == null ? 0 : node.state().stateId();
    String versionedLogic =
        ExpressionVersion.addToLogic(node.logicJson(), node.expressionVersion());
    logicJson =
        node.state() == null
            ? versionedLogic
            : node.state().getLineage().addToLogic(versionedLogic);
    destination = node.sink() == null ? null : node.sink().destination();
    tracesKey =
        destination != null
            && node.expressionVersion() != ExpressionVersion.INITIAL
            && KeyTracing.writesLineProtocol(node.logicJson());
    Hasher hasher =
        new Hasher()
            .add(node.nodeKey())
            .add(node.nodeId())
            .add(logicJson)
            .add(node.server())
            .add(stateId)
            .add(destination);
    for (Schema schema : List.of(node.inputSchema(), node.outputSchema())) {
      WorkMeter.chargeCost((long) COST_PER_FIELD * schema.size());
      hasher.add(schema.size());
      schema.fields().forEach(field -> hasher.add(field.name()).add(field.getTypeName()));
    }
    versionHash = hasher.finishText();
  }

  /** Returns the flow that arrives over {@code links}, or null if none does. */
  @Nullable Flow createFlow(List<Flow.Link> links) {
    if (node.kind() == NodeKind.INGESTOR) {
      return new Flow(
          node.nodeKey(), node.nodeId(), createFlowNode(List.of(), List.of()), List.of());
    }
    if (links.isEmpty()) {
      return null;
    }
    long ingestorKey = links.getFirst().source().getIngestorKey();
    IdSuffixes stored = node.idSuffixes();
    return createFlow(
        links,
        stored == null ? getImplicitSuffixes(ingestorKey, links) : stored.getSuffixes(ingestorKey));
  }

  /** Release 0.3.0 and earlier ones did not store suffixes, which always had the current names. */
  private FlowSuffixes getImplicitSuffixes(long ingestorKey, List<Flow.Link> links) {
    Map<String, String> suffixes = new TreeMap<>();
    for (int i = 0; i < links.size(); i++) {
      if (overlaps.overlapsSibling(links, i)) {
        suffixes.put(
            FlowSuffixes.formatInput(links.get(i)),
            "/" + SuffixAssigner.formatReference(links.get(i)));
      }
    }
    boolean isSuffixed =
        node.sink() != null && node.sink().suffixedIngestorKeys().contains(ingestorKey);
    return new FlowSuffixes(suffixes, isSuffixed ? "/" + node.nodeId() : "");
  }

  Flow createFlow(List<Flow.Link> links, FlowSuffixes suffixes) {
    List<FlowNode.Input> inputs = new ArrayList<>();
    for (Flow.Link link : links) {
      inputs.add(
          new FlowNode.Input(
              link.source().getNode().signature(),
              link.route(),
              suffixes.getInputSuffix(link).concat(suffixes.emitterSuffix()),
              suffixes.emitterSuffix()));
    }
    Flow first = links.getFirst().source();
    return new Flow(
        first.getIngestorKey(), first.getIngestorId(), createFlowNode(inputs, links), links);
  }

  /** Returns the start of the junction's own stream, which changes with each of {@code inputs}. */
  Flow createRoot(Collection<Flow> inputs) {
    Hasher hasher =
        new Hasher().add(versionHash).add(node.state() == null ? 0 : node.state().splitCount());
    inputs.forEach(input -> hasher.add(input.getNode().signature()));
    return Flow.createRoot(createFlowNode(hasher, List.of(), List.of()), inputs);
  }

  private FlowNode createFlowNode(List<FlowNode.Input> inputs, List<Flow.Link> links) {
    WorkMeter.chargeCost((long) COST_PER_EDGE * inputs.size());
    Hasher hasher = new Hasher().add(versionHash);
    inputs.forEach(input -> hasher.add(input.signature()).add(input.route()).add(input.idSuffix()));
    return createFlowNode(hasher, inputs, links);
  }

  private FlowNode createFlowNode(
      Hasher hasher, List<FlowNode.Input> inputs, List<Flow.Link> links) {
    return new FlowNode(
        hasher.finishText(),
        node.nodeKey(),
        node.nodeId(),
        node.kind(),
        logicJson,
        node.inputSchema(),
        node.outputSchema(),
        node.routeNames(),
        List.copyOf(inputs),
        node.ownsLog(),
        stateId,
        destination,
        tracesKey ? traceKeyFields(links) : null,
        node.kind() == NodeKind.INGESTOR ? 1 : node.partitionCount());
  }

  private KeyFields traceKeyFields(List<Flow.Link> links) {
    KeyFields fields = KeyTracing.mergeInputs(links);
    return node.expressionVersion() < EmitterVersion.CURRENT
        ? new KeyFields(fields.names())
        : fields.withTagNames(node.getLogic().tags());
  }
}
