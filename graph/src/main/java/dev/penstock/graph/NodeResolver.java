package dev.penstock.graph;

import dev.penstock.core.Problem;
import dev.penstock.core.ShardSlots;
import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.IngestorOptions;
import dev.penstock.operator.InvalidDefinitionException;
import dev.penstock.operator.Junction;
import dev.penstock.operator.expression.ExpressionVersion;
import dev.penstock.operator.step.JunctionCompiler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Type-checks one node against its inputs, and decides its identity. */
final class NodeResolver {
  private static final Schema NO_FIELDS = Schema.of();

  private final JunctionCompiler compiler;
  private final Connectors connectors;
  private final Graph graph;
  private final StateResolver states;
  private final long identitySeed;
  private final int maxExpressionVersion;
  private final Map<String, Restoration> restorations;
  private final boolean sharesSlots;
  private final List<NodeProblem> problems;
  private final Set<Long> newKeys = new HashSet<>();

  /** What a node outputs. {@code stateLayouts} is set exactly for a stateful junction. */
  private record Output(
      Schema schema, List<String> routeNames, @Nullable Map<String, String> stateLayouts) {}

  NodeResolver(
      JunctionCompiler compiler,
      Connectors connectors,
      Graph graph,
      StateResolver states,
      long identitySeed,
      int maxExpressionVersion,
      Map<String, Restoration> restorations,
      boolean sharesSlots,
      List<NodeProblem> problems) {
    this.sharesSlots = sharesSlots;
    this.restorations = restorations;
    this.maxExpressionVersion = maxExpressionVersion;
    this.compiler = compiler;
    this.connectors = connectors;
    this.graph = graph;
    this.states = states;
    this.identitySeed = identitySeed;
    this.problems = problems;
  }

  /**
   * Returns the resolved node, or null if its output is unknown.
   *
   * @param inputs null if a problem elsewhere makes an input unknown
   * @param old the version whose identity the node may keep
   * @param getUpstream returns the resolved version of a node upstream
   */
  @Nullable GraphNode resolveNode(
      NodeDefinition definition,
      String definitionJson,
      @Nullable List<GraphNode> inputs,
      @Nullable GraphNode old,
      Function<String, GraphNode> getUpstream) {
    Schema inputSchema =
        definition.kind() == NodeKind.INGESTOR
            ? definition.schema()
            : inputs == null ? null : mergeSchemas(definition, inputs);
    if (inputSchema == null || inputs == null) {
      checkSinkAlone(definition);
      return null;
    }
    int depth = inputs.stream().mapToInt(input -> input.depth() + 1).max().orElse(0);
    if (depth > GraphLimits.MAX_PATH_LENGTH) {
      addProblem(
          definition,
          "inputs",
          "The path from an ingestor has more than " + GraphLimits.MAX_PATH_LENGTH + " edges");
      return null;
    }
    int problemCount = problems.size();
    Output output = resolveOutput(definition, inputSchema, old);
    if (problems.size() == problemCount && isConnectorEdited(definition, definitionJson, old)) {
      addProblems(definition, connectors.validateEdit(definition.json(), inputSchema));
    }
    if (definition.kind() == NodeKind.INGESTOR) {
      checkEditedOptions(definition, old);
    }
    if (output == null
        || (definition.kind() == NodeKind.EMITTER && problems.size() > problemCount)) {
      return null;
    }
    boolean ownsLog =
        definition.kind() == NodeKind.INGESTOR
            || definition.replicated()
            || output.stateLayouts() != null;
    Field relayKey = RelayKeys.resolveKey(definition, inputSchema, problems);
    GraphNode kept =
        old != null
                && old.kind() == definition.kind()
                && old.ownsLog() == ownsLog
                && RelayKeys.hasKey(old, relayKey)
            ? old
            : null;
    if (kept != null && definition.kind() == NodeKind.INGESTOR) {
      checkPartitioning(definition, kept);
    }
    List<Field> keyFields =
        relayKey != null ? List.of(relayKey) : collectKeyFields(definition, inputs);
    return new GraphNode(
        definition.nodeId(),
        kept == null
            ? allocateNodeKey(definition.nodeId(), findAnchorKey(definition.nodeId(), inputs))
            : kept.nodeKey(),
        definition.kind(),
        definitionJson,
        resolveLogic(definition, kept),
        definition.getEdges(),
        definition.server(),
        kept != null && LogCounts.followsInputs(kept)
            ? kept.partitionCount()
            : definition.partitionCount(),
        definition.maxBacklogBytes(),
        ownsLog,
        inputSchema,
        output.schema(),
        output.routeNames(),
        keyFields,
        depth,
        output.stateLayouts() == null
            ? null
            : states.resolveState(
                definition,
                inputSchema,
                resolveExpressionVersion(definition, inputSchema, old),
                output.stateLayouts(),
                keyFields,
                kept == null ? null : findKeyChange(kept, keyFields, inputs, getUpstream),
                kept),
        definition.kind() == NodeKind.EMITTER ? resolveSink(definition, inputSchema, kept) : null,
        resolveExpressionVersion(definition, inputSchema, old),
        retainSuffixes(definition, kept),
        kept == null ? List.of() : kept.formerKeys());
  }

  /** {@link SuffixAssigner} updates the result once the node's flows are known. */
  private static @Nullable IdSuffixes retainSuffixes(
      NodeDefinition definition, @Nullable GraphNode old) {
    String declared = definition.json().path("idSuffix").stringValue(null);
    IdSuffixes stored = old == null ? null : old.idSuffixes();
    if (stored != null) {
      return new IdSuffixes(declared, stored.byIngestor());
    }
    return old != null && declared == null ? null : new IdSuffixes(declared, Map.of());
  }

  /**
   * Another version can change results, so a junction gets it only with an edit of its own logic.
   * An emitter also gets it with another input schema.
   */
  private int resolveExpressionVersion(
      NodeDefinition definition, Schema inputSchema, @Nullable GraphNode old) {
    boolean isJunction = definition.kind() == NodeKind.JUNCTION;
    if (!isJunction && !EmitterVersion.appliesTo(definition)) {
      return ExpressionVersion.INITIAL;
    }
    if (old != null
        && old.logicJson().equals(resolveLogic(definition, old))
        && (isJunction || old.inputSchema().equals(inputSchema))) {
      return old.expressionVersion();
    }
    Restoration restoration = restorations.get(definition.nodeId());
    int defaultVersion =
        restoration == null ? ExpressionVersion.CURRENT : restoration.expressionVersion();
    int junctionVersion =
        old != null
                && old.kind() == NodeKind.JUNCTION
                && !ExpressionVersion.failsNullMembership(old.expressionVersion())
            ? ExpressionVersion.UPGRADED
            : defaultVersion;
    return Math.min(maxExpressionVersion, isJunction ? junctionVersion : EmitterVersion.CURRENT);
  }

  private boolean isLogicEdited(NodeDefinition definition, @Nullable GraphNode old) {
    return !restorations.containsKey(definition.nodeId())
        && (old == null || !old.logicJson().equals(definition.logicJson()));
  }

  /** Checks what earlier releases accepted, unless the ingestor keeps or restores its options. */
  private void checkEditedOptions(NodeDefinition definition, @Nullable GraphNode old) {
    JsonNode options = definition.json().path("options");
    if (!restorations.containsKey(definition.nodeId())
        && (old == null
            || !GraphJson.MAPPER.readTree(old.definitionJson()).path("options").equals(options))) {
      try {
        IngestorOptions.checkLists(options);
      } catch (FormatException e) {
        addProblem(definition, "options", String.valueOf(e.getMessage()));
      }
    }
  }

  /** Returns whether a node with a connector gets a definition that it has never had. */
  private boolean isConnectorEdited(
      NodeDefinition definition, String definitionJson, @Nullable GraphNode old) {
    return (definition.json().has("source") || definition.json().has("sink"))
        && !restorations.containsKey(definition.nodeId())
        && (old == null
            || !GraphJson.MAPPER
                .readTree(old.definitionJson())
                .equals(GraphJson.MAPPER.readTree(definitionJson)));
  }

  private static boolean hasSameLogic(
      NodeDefinition definition, Schema inputSchema, GraphNode old) {
    return old.logicJson().equals(definition.logicJson()) && old.inputSchema().equals(inputSchema);
  }

  /** A node whose stored logic lacks properties of its connector keeps it until one is edited. */
  private static String resolveLogic(NodeDefinition definition, @Nullable GraphNode old) {
    if (old != null
        && (definition.json().has("source") || definition.json().has("sink"))
        && !old.logicJson().equals(definition.logicJson())) {
      NodeDefinition previous =
          DefinitionParser.parse(old.nodeId(), old.definitionJson(), new ArrayList<>());
      if (previous != null && previous.logicJson().equals(definition.logicJson())) {
        return old.logicJson();
      }
    }
    return definition.logicJson();
  }

  /** Returns the union of the inputs' fields, in which a field that one input lacks is optional. */
  private @Nullable Schema mergeSchemas(NodeDefinition definition, List<GraphNode> inputs) {
    Schema firstSchema = inputs.getFirst().outputSchema();
    if (inputs.stream().allMatch(input -> input.outputSchema().equals(firstSchema))) {
      return firstSchema;
    }
    Map<String, Field> fields = new LinkedHashMap<>();
    Map<String, String> firstSourceIds = new HashMap<>();
    Map<String, Integer> requiredCounts = new HashMap<>();
    int problemCount = problems.size();
    for (int i = 0; i < inputs.size(); i++) {
      GraphNode input = inputs.get(i);
      for (Field field : input.outputSchema().fields()) {
        Field first = fields.computeIfAbsent(field.name(), _ -> field);
        String firstSourceId = firstSourceIds.computeIfAbsent(field.name(), _ -> input.nodeId());
        requiredCounts.merge(field.name(), field.optional() ? 0 : 1, Integer::sum);
        if (first.type() != field.type()) {
          addProblem(
              definition,
              definition.inputs().get(i).property(),
              "Field '%s' has type %s in '%s' but type %s in '%s'"
                  .formatted(
                      field.name(),
                      field.type().getName(),
                      input.nodeId(),
                      first.type().getName(),
                      firstSourceId));
        }
      }
    }
    if (fields.size() > GraphLimits.MAX_FIELD_COUNT) {
      addProblem(
          definition,
          "inputs",
          "The inputs have %d distinct fields; the limit is %d"
              .formatted(fields.size(), GraphLimits.MAX_FIELD_COUNT));
    }
    fields.replaceAll((name, field) ->
        new Field(name, field.type(), requiredCounts.getOrDefault(name, 0) < inputs.size()));
    return problems.size() > problemCount ? null : new Schema(List.copyOf(fields.values()));
  }

  /** Reports the problems of a sink whose schema is unknown, omitting those that depend on it. */
  private void checkSinkAlone(NodeDefinition definition) {
    if (definition.kind() == NodeKind.EMITTER) {
      addProblems(
          definition,
          connectors.validateEmitter(definition.json(), NO_FIELDS).stream()
              .filter(problem -> !problem.message().toLowerCase(Locale.ROOT).contains("field"))
              .toList());
    }
  }

  private @Nullable Output resolveOutput(
      NodeDefinition definition, Schema inputSchema, @Nullable GraphNode old) {
    if (definition.kind() == NodeKind.JUNCTION) {
      return compileJunction(definition, inputSchema, old);
    }
    if (definition.kind() == NodeKind.EMITTER) {
      addProblems(definition, connectors.validateEmitter(definition.json(), inputSchema));
    } else if (definition.json().has("source")) {
      addProblems(definition, connectors.validateSource(definition.json(), inputSchema));
    }
    return new Output(inputSchema, List.of(), null);
  }

  private @Nullable Output compileJunction(
      NodeDefinition definition, Schema inputSchema, @Nullable GraphNode old) {
    if (old != null && hasSameLogic(definition, inputSchema, old)) {
      return new Output(
          old.outputSchema(), old.routeNames(), old.state() == null ? null : old.state().layouts());
    }
    try {
      String logicJson =
          ExpressionVersion.addToLogic(
              definition.logicJson(), resolveExpressionVersion(definition, inputSchema, old));
      JsonNode logic = GraphJson.MAPPER.readTree(logicJson);
      Junction junction =
          isLogicEdited(definition, old)
              ? compiler.compileForPlan(logic, inputSchema)
              : compiler.compile(logic, inputSchema);
      return new Output(
          junction.getOutputSchema(),
          List.copyOf(junction.getRouteNames()),
          junction.isStateful() ? new TreeMap<>(junction.getStateLayouts()) : null);
    } catch (InvalidDefinitionException e) {
      addProblems(definition, e.getProblems());
      return null;
    }
  }

  private void checkPartitioning(NodeDefinition definition, GraphNode old) {
    String advice = "; a key must stay in its partition, so add another ingestor instead";
    Field oldKey = old.keyFields().getFirst();
    Field key = definition.key();
    if (key != null && !key.name().equals(oldKey.name())) {
      addProblem(
          definition,
          "key",
          "Cannot change 'key' from '%s' to '%s'%s".formatted(oldKey.name(), key.name(), advice));
    } else if (key != null && key.type() != oldKey.type() && old.partitionCount() > 1) {
      addProblem(
          definition,
          "schema." + key.name(),
          "Cannot change the type of the key from %s to %s%s"
              .formatted(oldKey.getTypeName(), key.getTypeName(), advice));
    }
  }

  /** Describes how all records, or those of one ingestor, get other keys; null if they do not. */
  private @Nullable String findKeyChange(
      GraphNode old,
      List<Field> keys,
      List<GraphNode> inputs,
      Function<String, GraphNode> getUpstream) {
    if (!keys.isEmpty() && Collections.disjoint(old.keyFields(), keys)) {
      return "The key changes from %s to %s"
          .formatted(formatKeys(old.keyFields()), formatKeys(keys));
    }
    // A sort alone keeps no value of a key, and continues in a new stream.
    if ((keys.size() <= 1 && old.keyFields().size() <= 1)
        || (old.getLogic().hasSort() && old.state() != null && old.state().layouts().size() == 1)) {
      return null;
    }
    Map<String, Set<Field>> oldKeys = RelayKeys.mapKeysByIngestor(graph, old);
    for (var entry : new TreeMap<>(RelayKeys.traceKeys(inputs, getUpstream)).entrySet()) {
      Set<Field> before = oldKeys.getOrDefault(entry.getKey(), entry.getValue());
      if (Collections.disjoint(before, entry.getValue())) {
        return "The key of the records of '%s' changes from %s to %s"
            .formatted(entry.getKey(), formatKeys(before), formatKeys(entry.getValue()));
      }
    }
    return null;
  }

  private static String formatKeys(Collection<Field> keys) {
    return StateResolver.formatFields(
        keys.stream().sorted(Comparator.comparing(Field::name)).toList());
  }

  private static List<Field> collectKeyFields(NodeDefinition definition, List<GraphNode> inputs) {
    Set<Field> keys = new TreeSet<>(Comparator.comparing(Field::name).thenComparing(Field::type));
    if (definition.key() != null) {
      keys.add(definition.key());
    }
    inputs.forEach(input -> keys.addAll(input.keyFields()));
    return List.copyOf(keys);
  }

  private GraphNode.Sink resolveSink(
      NodeDefinition definition, Schema schema, @Nullable GraphNode old) {
    JsonNode sink = definition.json().path("sink");
    String destination = connectors.getDestination(sink);
    GraphNode.Sink oldSink = old == null ? null : old.sink();
    boolean keepsSuffixes = oldSink != null && oldSink.destination().equals(destination);
    if (old != null && keepsSuffixes) {
      sink = retainFormerHeaders(definition, old);
      sink = TimestampUnits.retainFormerUnit(sink, resolveLogic(definition, old), old);
    }
    GraphNode former = old == null ? graph.findNode(definition.nodeId()) : old;
    sink = RemovedColumns.addUndecidedFields(sink, schema, former);
    sink = RemovedColumns.addFormerResets(sink, schema, former);
    sink = RemovedColumns.addFormerKeys(sink, former);
    if (old != null && keepsSuffixes) {
      sink = SharedRows.retainFields(sink, old);
    }
    return new GraphNode.Sink(
        sink.toString(),
        destination,
        oldSink != null && keepsSuffixes ? oldSink.suffixedIngestorKeys() : List.of());
  }

  /**
   * Returns the definition's sink. A logic of release 0.2.0 has no headers, so from its first edit
   * on, the sink holds the headers for the records of that logic.
   */
  private static JsonNode retainFormerHeaders(NodeDefinition definition, GraphNode old) {
    JsonNode sink = definition.json().path("sink");
    JsonNode oldSink = GraphJson.MAPPER.readTree(Objects.requireNonNull(old.sink()).sinkJson());
    JsonNode headers = oldSink.get(SinkConnection.Headers.FORMER_PROPERTY);
    if (!GraphJson.MAPPER.readTree(old.logicJson()).has("url")
        && GraphJson.MAPPER.readTree(resolveLogic(definition, old)).has("url")) {
      headers =
          oldSink.has("headers") ? oldSink.get("headers") : GraphJson.MAPPER.createObjectNode();
    }
    return headers == null
        ? sink
        : sink.asObject().deepCopy().set(SinkConnection.Headers.FORMER_PROPERTY, headers);
  }

  /** Returns the key of the first input in the node's own pipeline, or 0. */
  private static long findAnchorKey(String nodeId, List<GraphNode> inputs) {
    return inputs.stream()
        .filter(input -> NodeIds.getPipeline(input.nodeId()).equals(NodeIds.getPipeline(nodeId)))
        .mapToLong(GraphNode::nodeKey)
        .findFirst()
        .orElse(0);
  }

  /**
   * Returns an unused key. With {@link #sharesSlots}, it has the slot of a nonzero {@code
   * anchorKey}.
   */
  long allocateNodeKey(String nodeId, long anchorKey) {
    for (int attempt = 0; ; attempt++) {
      long hash = new Hasher().add(identitySeed).add(nodeId).add(attempt).finishLong();
      long nodeKey =
          FlowNode.getNodeKey(
              anchorKey == 0 || !sharesSlots
                  ? hash >>> 1
                  : ShardSlots.copySlot(hash >>> 1, anchorKey));
      if (nodeKey != 0 && graph.findNodeByKey(nodeKey) == null && newKeys.add(nodeKey)) {
        return nodeKey;
      }
    }
  }

  private void addProblems(NodeDefinition definition, List<Problem> found) {
    found.forEach(problem -> addProblem(definition, problem.property(), problem.message()));
  }

  private void addProblem(NodeDefinition definition, String property, String message) {
    problems.add(new NodeProblem(definition.nodeId(), property, message));
  }
}
