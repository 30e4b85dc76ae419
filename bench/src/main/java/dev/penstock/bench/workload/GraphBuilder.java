package dev.penstock.bench.workload;

import dev.penstock.bench.reference.Hashes;
import dev.penstock.bench.reference.Operation;
import dev.penstock.bench.reference.Readings;
import dev.penstock.bench.reference.TariffTables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Writes the node definitions of a workload's graph. */
public final class GraphBuilder {
  /** The junction that every pipeline has. Its first step is a filter. */
  static final String FILTER_NODE = "clean";

  /** The emitter that every pipeline has. */
  static final String OUTPUT_NODE = "out";

  static final String LOOKUP_NODE = "tariffs";
  static final String WINDOW_NODE = "windows";

  /** The junctions that read only an ingestor's fields, so that any node can be their input. */
  static final List<String> REWIRABLE_NODES = List.of("totals", "phases", "distinct", LOOKUP_NODE);

  private static final YAMLMapper YAML = new YAMLMapper();
  private static final String SAG_ROUTE = "routes: [{name: sag, when: voltage < 207.0}]";

  private final LoadPlan plan;
  private final Workload workload;
  private final List<SinkEndpoint> endpoints;

  public GraphBuilder(LoadPlan plan, List<SinkEndpoint> endpoints) {
    this.plan = plan;
    this.workload = plan.getWorkload();
    this.endpoints = endpoints;
  }

  /** Returns the puts that create the graph, each after those of its inputs. */
  public List<Operation> buildGraph() {
    List<Operation> operations = new ArrayList<>();
    LoadPlan.Pipeline previous = plan.getPipelines().getFirst();
    for (LoadPlan.Pipeline pipeline : plan.getPipelines()) {
      buildPipeline(pipeline, previous)
          .forEach((name, node) -> operations.add(new Operation(pipeline.getNodeId(name), node)));
      previous = pipeline;
    }
    return operations;
  }

  /** Returns the nodes of {@code pipeline} by name; a fan-in also reads {@code previous}. */
  Map<String, JsonNode> buildPipeline(LoadPlan.Pipeline pipeline, LoadPlan.Pipeline previous) {
    Map<String, JsonNode> nodes = new LinkedHashMap<>();
    nodes.put(LoadPlan.INGESTOR, createIngestor(pipeline));
    String input = LoadPlan.INGESTOR;
    int relayCount = pipeline.shape() == Workload.Shape.SIMPLE ? 0 : workload.graph().relayDepth();
    for (int index = 0; index < relayCount; index++) {
      ObjectNode relay = createNode("relay", List.of(input), "");
      if (pipeline.shape() == Workload.Shape.REPLICATED
          || pipeline.shape() == Workload.Shape.STATEFUL_CHAIN) {
        relay.put("durability", "replicated");
      } else if (pipeline.shape() == Workload.Shape.FAN_IN
          && index == 0
          && !previous.equals(pipeline)) {
        relay.withArrayProperty("inputs").add(previous.getNodeId(LoadPlan.INGESTOR));
      }
      input = index == 0 ? "buffer" : "buffer" + index;
      nodes.put(input, relay);
    }
    String routes = pipeline.shape() == Workload.Shape.SIMPLE ? "" : ", " + SAG_ROUTE;
    nodes.put(
        FILTER_NODE,
        createNode(
            "junction",
            List.of(input),
            "steps: [{filter: kwh >= 0.0}, {set: {wh: kwh * 1000.0}}]" + routes));
    String last = addStages(pipeline.shape(), nodes);
    if (pipeline.isHub()) {
      nodes.put("fanout", createNode("relay", List.of(last), ""));
      last = "fanout";
      for (int i = 1; i < workload.graph().hubConsumers(); i++) {
        nodes.put(OUTPUT_NODE + i, createEmitter(pipeline.getNodeId(OUTPUT_NODE + i), last, 0));
      }
    }
    nodes.put(OUTPUT_NODE, createEmitter(pipeline.getNodeId(OUTPUT_NODE), last, 0));
    return nodes;
  }

  /** Returns an emitter. Consecutive values of {@code endpointOffset} give different sinks. */
  ObjectNode createEmitter(String id, String input, int endpointOffset) {
    long hash = Hashes.hashPair(workload.seed(), Hashes.hashText(id));
    SinkEndpoint endpoint = endpoints.get(Math.floorMod(hash + endpointOffset, endpoints.size()));
    ObjectNode emitter = createNode("emitter", List.of(input), "");
    List<String> formats = workload.sinks().formats();
    String format = formats.get(Math.floorMod(Hashes.mixBits(hash), formats.size()));
    if (workload.isInShare("httpSink", hash, workload.sinks().httpShare())) {
      String url = endpoint.httpUrl() + "/" + id;
      if (workload.isInShare("rejectingSink", hash, workload.sinks().rejectingShare())) {
        url += SinkEndpoint.REJECTING_SUFFIX;
        emitter.put("onReject", "deadLetter");
      }
      emitter.putObject("sink").put("type", "http").put("url", url);
    } else {
      emitter.putObject("sink").put("type", "native").put("address", endpoint.nativeAddress());
    }
    return emitter.put("format", format);
  }

  /** Returns a node with further {@code properties} in YAML's flow style. */
  static ObjectNode createNode(String kind, List<String> inputs, String properties) {
    ObjectNode node = JsonNodeFactory.instance.objectNode().put("kind", kind);
    inputs.forEach(node.putArray("inputs")::add);
    return node.setAll(parseNode(properties));
  }

  static ObjectNode parseNode(String properties) {
    return YAML.readValue("{" + properties + "}", ObjectNode.class);
  }

  private ObjectNode createIngestor(LoadPlan.Pipeline pipeline) {
    ObjectNode ingestor = JsonNodeFactory.instance.objectNode().put("kind", "ingestor");
    ingestor.put("key", Readings.KEY_FIELD).put("partitions", pipeline.partitionCount());
    ObjectNode schema = ingestor.putObject("schema");
    plan.getReadings()
        .getSchema()
        .fields()
        .forEach(field -> schema.put(field.name(), field.getTypeName()));
    return ingestor;
  }

  /** Adds the nodes between the filter and the emitter, and returns the name of the last. */
  private String addStages(Workload.Shape shape, Map<String, JsonNode> nodes) {
    return switch (shape) {
      case SIMPLE, BUFFERED, REPLICATED, FAN_IN -> FILTER_NODE;
      case DEEP -> {
        addJunction(nodes, "convert", FILTER_NODE, "{set: {amperes: wh / voltage}}");
        nodes.put("queue", createNode("relay", List.of("convert"), ""));
        addJunction(
            nodes, "classify", "queue", "{set: {band: \"voltage > 240.0 ? 'high' : 'normal'\"}}");
        addJunction(nodes, "limit", "classify", "{filter: amperes < 40.0}");
        yield addJunction(nodes, "trim", "limit", "{drop: [amperes]}");
      }
      case DIAMOND -> {
        addJunction(nodes, "alarms", FILTER_NODE + ":sag", "{set: {branch: 1}}");
        addJunction(nodes, "usage", FILTER_NODE, "{set: {branch: 2}}");
        nodes.put("merge", createNode("relay", List.of("alarms", "usage"), ""));
        yield "merge";
      }
      case RUNNING_TOTAL -> addRunningTotal(nodes, FILTER_NODE);
      case REKEYED -> addKeyedRelay(nodes, FILTER_NODE);
      case REKEYED_TOTAL -> addRunningTotal(nodes, addKeyedRelay(nodes, FILTER_NODE));
      case STATEFUL -> addTotals(nodes, FILTER_NODE);
      case FAILING ->
          addJunction(nodes, "divide", FILTER_NODE, "{set: {ratio: 100000 / ((seq + 1) % 2000)}}");
      case DEDUPLICATE ->
          addJunction(
              nodes,
              "distinct",
              FILTER_NODE,
              "{set: {period: seq / 4096}}, {deduplicate: {fields: [meter, period], within: 1d}}");
      case EXPLODE -> addPhases(nodes, FILTER_NODE);
      case WINDOW -> addWindows(nodes, FILTER_NODE);
      case LOOKUP -> addTariffs(nodes, FILTER_NODE);
      case STATEFUL_CHAIN -> {
        String store = addReplicatedRelay(nodes, "store", addTotals(nodes, FILTER_NODE));
        yield addTariffs(nodes, addFirstCopy(nodes, addPhases(nodes, store)));
      }
      case STATEFUL_DIAMOND -> {
        addJunction(
            nodes,
            "merge",
            addBranches(nodes),
            "{state: {arrivals: {initial: 0, update: state.arrivals + 1}}}, {set: {arrivals: state.arrivals}}");
        yield addReplicatedRelay(nodes, "join", "merge," + addFirstCopy(nodes, "merge"));
      }
      case WINDOW_DIAMOND ->
          addReplicatedRelay(nodes, "archive", addWindows(nodes, addBranches(nodes)));
    };
  }

  /** Adds the two sides of a diamond, each with a log, and returns their last nodes. */
  private static String addBranches(Map<String, JsonNode> nodes) {
    String left = addPhases(nodes, addTotals(nodes, FILTER_NODE));
    return left + "," + addTariffs(nodes, addReplicatedRelay(nodes, "store", FILTER_NODE));
  }

  /**
   * Each meter has its own feeder. The order of the records of one new key, and so any state behind
   * the relay, is then the same in every run.
   */
  private String addKeyedRelay(Map<String, JsonNode> nodes, String input) {
    addJunction(nodes, "locate", input, "{set: {feeder: \"'f' + meter\"}}");
    nodes.put(
        "byFeeder",
        createNode(
            "relay",
            List.of("locate"),
            "key: feeder, partitions: " + workload.graph().relayPartitions()));
    return "byFeeder";
  }

  private static String addRunningTotal(Map<String, JsonNode> nodes, String input) {
    return addJunction(
        nodes,
        "totals",
        input,
        "{state: {total: {initial: 0.0, update: state.total + kwh}}}, {set: {total: state.total}}");
  }

  private static String addTotals(Map<String, JsonNode> nodes, String input) {
    return addJunction(
        nodes,
        "totals",
        input,
        "{state: {count: {initial: 0, update: state.count + 1}, total: {initial: 0.0, update: state.total + kwh}}},"
            + " {set: {count: state.count, total: state.total}}");
  }

  private static String addPhases(Map<String, JsonNode> nodes, String input) {
    return addJunction(
        nodes,
        "phases",
        input,
        "{explode: {values: '[voltage, voltage + 1.5]', as: voltage, index: phase}}");
  }

  /**
   * The copies of a reading have one ingest time, so the result is exact although entries expire.
   */
  private static String addFirstCopy(Map<String, JsonNode> nodes, String input) {
    return addJunction(
        nodes, "distinct", input, "{deduplicate: {fields: [meter, seq], within: 5s}}");
  }

  private static String addTariffs(Map<String, JsonNode> nodes, String input) {
    return addJunction(
        nodes,
        LOOKUP_NODE,
        input,
        "{lookup: {table: '%s', key: seq %% %d, keyColumn: id, fields: {feeder: string, price: double}}}"
            .formatted(TariffTables.getNames().getFirst(), TariffTables.ID_COUNT));
  }

  private static String addWindows(Map<String, JsonNode> nodes, String inputs) {
    return addJunction(
        nodes,
        WINDOW_NODE,
        inputs,
        "{window: {time: time, size: 1s, idleTimeout: 1d, aggregates: {energy: {sum: kwh}, peak: {max: voltage}}}}");
  }

  private static String addReplicatedRelay(
      Map<String, JsonNode> nodes, String name, String inputs) {
    nodes.put(name, createNode("relay", List.of(inputs.split(",", -1)), "durability: replicated"));
    return name;
  }

  /** {@code inputs} are separated by commas. */
  private static String addJunction(
      Map<String, JsonNode> nodes, String name, String inputs, String steps) {
    nodes.put(
        name, createNode("junction", List.of(inputs.split(",", -1)), "steps: [" + steps + "]"));
    return name;
  }
}
