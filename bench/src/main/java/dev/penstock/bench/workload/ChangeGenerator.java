package dev.penstock.bench.workload;

import dev.penstock.bench.reference.Operation;
import dev.penstock.bench.reference.TariffTables;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Generates changes that are valid in any commit order, because those in flight edit different
 * pipelines. Thread-safe.
 */
public final class ChangeGenerator {
  private static final int LARGE_OPERATION_COUNT = 12;
  private static final List<Integer> PARTITION_COUNTS = List.of(1, 16, 4);
  private static final String EXTRA_NODE = "extra";

  /**
   * The changes for a pipeline with a window. After an edit upstream, {@code partial} depends on
   * ingest times, which the reference evaluator does not know.
   */
  private static final Set<Workload.ChangeKind> DOWNSTREAM_KINDS =
      EnumSet.of(
          Workload.ChangeKind.REROUTE,
          Workload.ChangeKind.FORMAT,
          Workload.ChangeKind.MOVE_SINK,
          Workload.ChangeKind.ADD_CONSUMER,
          Workload.ChangeKind.REMOVE_CONSUMER,
          Workload.ChangeKind.ROLLBACK);

  /** A change whose pipelines are reserved until {@link #finishChange}. */
  public static final class Proposal {
    private final Workload.ChangeKind kind;
    private final Map<PipelineState, Map<String, JsonNode>> drafts = new LinkedHashMap<>();

    private Proposal(Workload.ChangeKind kind) {
      this.kind = kind;
    }

    public Workload.ChangeKind getKind() {
      return kind;
    }

    /** Returns the operations. Valid until {@link #finishChange}. */
    public List<Operation> listOperations() {
      List<Operation> operations = new ArrayList<>();
      drafts.forEach((state, draft) -> {
        Set<String> names = new LinkedHashSet<>(state.nodes.keySet());
        names.addAll(draft.keySet());
        names.stream()
            .filter(name -> !Objects.equals(state.nodes.get(name), draft.get(name)))
            .forEach(name ->
                operations.add(new Operation(state.pipeline.getNodeId(name), draft.get(name))));
      });
      return operations;
    }

    private Map<String, JsonNode> getDraft(PipelineState state) {
      state.isReserved = true;
      return drafts.computeIfAbsent(state, _ -> new LinkedHashMap<>(state.nodes));
    }
  }

  private static final class PipelineState {
    final LoadPlan.Pipeline pipeline;
    final List<String> inputChoices = new ArrayList<>();
    Map<String, JsonNode> nodes;
    Map<String, JsonNode> previousNodes;
    boolean isReserved;

    PipelineState(LoadPlan.Pipeline pipeline, Map<String, JsonNode> nodes) {
      this.pipeline = pipeline;
      this.nodes = nodes;
      previousNodes = nodes;
      nodes.forEach((name, node) -> {
        if (!node.has("sink")) {
          inputChoices.add(name);
        }
        if (node.has("routes")) {
          inputChoices.add(name + ":default");
        }
      });
      if (hasWindow()) {
        inputChoices.subList(0, inputChoices.indexOf(GraphBuilder.WINDOW_NODE)).clear();
      }
    }

    boolean hasWindow() {
      return pipeline.shape().hasWindow();
    }
  }

  private final GraphBuilder builder;
  private final Workload workload;
  private final SplittableRandom random;
  private final List<PipelineState> states = new ArrayList<>();

  public ChangeGenerator(LoadPlan plan, GraphBuilder builder) {
    this.builder = builder;
    workload = plan.getWorkload();
    random = new SplittableRandom(workload.seed());
    LoadPlan.Pipeline previous = plan.getPipelines().getFirst();
    for (LoadPlan.Pipeline pipeline : plan.getPipelines()) {
      PipelineState state = new PipelineState(pipeline, builder.buildPipeline(pipeline, previous));
      if (!states.isEmpty() && !pipeline.isHub() && !state.hasWindow()) {
        states.getLast().inputChoices.add(pipeline.getNodeId(GraphBuilder.FILTER_NODE));
      }
      states.add(state);
      previous = pipeline;
    }
    if (states.stream().allMatch(PipelineState::hasWindow) && workload.changes().count() > 0) {
      throw new IllegalArgumentException("Changes need a shape other than window in graph.shapes");
    }
  }

  /** Returns a change of the given kind, or null if every pipeline has a change in flight. */
  public synchronized @Nullable Proposal proposeChange(Workload.ChangeKind kind) {
    PipelineState state =
        selectPipeline(
            kind,
            candidate ->
                switch (kind) {
                  case ADD_CONSUMER -> !candidate.nodes.containsKey(EXTRA_NODE);
                  case REMOVE_CONSUMER -> candidate.nodes.containsKey(EXTRA_NODE);
                  case ROLLBACK -> !candidate.nodes.equals(candidate.previousNodes);
                  case HUB -> candidate.pipeline.isHub();
                  case REWIRE ->
                      GraphBuilder.REWIRABLE_NODES.stream().anyMatch(candidate.nodes::containsKey);
                  case TABLE -> candidate.nodes.containsKey(GraphBuilder.LOOKUP_NODE);
                  default -> true;
                });
    if (state == null) {
      return null;
    }
    Proposal proposal = new Proposal(kind);
    Map<String, JsonNode> draft = proposal.getDraft(state);
    switch (kind) {
      case FILTER -> replaceFilter(draft);
      case REROUTE -> rerouteOutput(state, draft);
      case FORMAT -> swapFormat(draft);
      case REWIRE -> rewireJunction(state, draft);
      case TABLE -> replaceTable(draft);
      case REPARTITION -> repartitionIngestor(draft);
      case MOVE_SINK -> moveSink(state, draft);
      case ADD_CONSUMER, REMOVE_CONSUMER -> toggleConsumer(state, draft);
      case TWELVE_OPERATIONS -> buildLargeChange(state, proposal);
      case ROLLBACK -> {
        draft.clear();
        draft.putAll(state.previousNodes);
      }
      case HUB -> {
        if (random.nextBoolean()) {
          swapFormat(draft);
        }
      }
      case INVALID -> {
        replaceFilter(draft);
        draft.put("dangling", GraphBuilder.createNode("relay", List.of("missing"), ""));
      }
    }
    if (proposal.listOperations().isEmpty()) {
      if (state.hasWindow()) {
        swapFormat(draft);
      } else {
        replaceFilter(draft);
      }
    }
    return proposal;
  }

  /** Releases the pipelines of {@code proposal}, whose outcome is known. */
  public synchronized void finishChange(Proposal proposal, boolean isCommitted) {
    proposal.drafts.forEach((state, draft) -> {
      state.isReserved = false;
      if (isCommitted) {
        state.previousNodes = state.nodes;
        state.nodes = draft;
      }
    });
  }

  private @Nullable PipelineState selectPipeline(
      Workload.ChangeKind kind, Predicate<PipelineState> isPreferred) {
    List<PipelineState> free =
        states.stream()
            .filter(state ->
                !state.isReserved && (!state.hasWindow() || DOWNSTREAM_KINDS.contains(kind)))
            .toList();
    List<PipelineState> preferred = free.stream().filter(isPreferred).toList();
    List<PipelineState> candidates = preferred.isEmpty() ? free : preferred;
    return candidates.isEmpty() ? null : candidates.get(random.nextInt(candidates.size()));
  }

  /** Edits two nodes in each of up to six pipelines, and adds or removes relays for the rest. */
  private void buildLargeChange(PipelineState first, Proposal proposal) {
    int operationCount = 0;
    for (PipelineState state = first;
        state != null && operationCount < LARGE_OPERATION_COUNT;
        state = selectPipeline(proposal.kind, _ -> true)) {
      replaceFilter(proposal.getDraft(state));
      swapFormat(proposal.getDraft(state));
      operationCount += 2;
    }
    Map<String, JsonNode> draft = proposal.getDraft(first);
    for (; operationCount < LARGE_OPERATION_COUNT; operationCount++) {
      if (draft.remove("spare" + operationCount) == null) {
        draft.put(
            "spare" + operationCount,
            GraphBuilder.createNode("relay", List.of(GraphBuilder.FILTER_NODE), ""));
      }
    }
  }

  /** Both the selection and the content change, so every output shows which logic produced it. */
  private void replaceFilter(Map<String, JsonNode> draft) {
    ObjectNode junction = copyNode(draft, GraphBuilder.FILTER_NODE);
    JsonNode previous = junction.deepCopy();
    while (junction.equals(previous)) {
      junction
          .withObject("/steps/0")
          .put("filter", "kwh >= " + (random.nextInt(1000) - 500) / 1000.0);
      junction.withObject("/steps/1/set").put("wh", "kwh * " + (900 + random.nextInt(200)) + ".0");
    }
  }

  private void rerouteOutput(PipelineState state, Map<String, JsonNode> draft) {
    ObjectNode emitter = copyNode(draft, GraphBuilder.OUTPUT_NODE);
    List<String> choices = new ArrayList<>(state.inputChoices);
    choices.remove(emitter.path("inputs").path(0).asString());
    if (!choices.isEmpty()) {
      emitter.putArray("inputs").add(choices.get(random.nextInt(choices.size())));
    }
  }

  /** Gives a junction any earlier node of its pipeline as input. It keeps its state. */
  private void rewireJunction(PipelineState state, Map<String, JsonNode> draft) {
    List<String> names = GraphBuilder.REWIRABLE_NODES.stream().filter(draft::containsKey).toList();
    if (!names.isEmpty()) {
      String name = names.get(random.nextInt(names.size()));
      copyNode(draft, name)
          .putArray("inputs")
          .add(state.inputChoices.get(random.nextInt(state.inputChoices.indexOf(name))));
    }
  }

  private static void replaceTable(Map<String, JsonNode> draft) {
    if (draft.containsKey(GraphBuilder.LOOKUP_NODE)) {
      ObjectNode lookup = copyNode(draft, GraphBuilder.LOOKUP_NODE).withObject("/steps/0/lookup");
      List<String> names = TariffTables.getNames();
      lookup.put(
          "table", names.get((names.indexOf(lookup.path("table").asString()) + 1) % names.size()));
    }
  }

  private static void repartitionIngestor(Map<String, JsonNode> draft) {
    for (String name : List.copyOf(draft.keySet())) {
      if (Objects.requireNonNull(draft.get(name)).has("schema")) {
        ObjectNode ingestor = copyNode(draft, name);
        int index = PARTITION_COUNTS.indexOf(ingestor.path("partitions").asInt(1));
        ingestor.put("partitions", PARTITION_COUNTS.get((index + 1) % PARTITION_COUNTS.size()));
      }
    }
  }

  private static void swapFormat(Map<String, JsonNode> draft) {
    ObjectNode emitter = copyNode(draft, GraphBuilder.OUTPUT_NODE);
    List<String> formats = List.of("json", "csv", "binary");
    emitter.put(
        "format",
        formats.get((formats.indexOf(emitter.path("format").asString()) + 1) % formats.size()));
  }

  private void moveSink(PipelineState state, Map<String, JsonNode> draft) {
    ObjectNode emitter = copyNode(draft, GraphBuilder.OUTPUT_NODE);
    String id = state.pipeline.getNodeId(GraphBuilder.OUTPUT_NODE);
    JsonNode original = builder.createEmitter(id, "", 0).path("sink");
    emitter.set(
        "sink",
        emitter.path("sink").equals(original)
            ? builder.createEmitter(id, "", 1).path("sink")
            : original);
  }

  private void toggleConsumer(PipelineState state, Map<String, JsonNode> draft) {
    if (draft.remove(EXTRA_NODE) == null) {
      String input = state.inputChoices.get(random.nextInt(state.inputChoices.size()));
      draft.put(EXTRA_NODE, builder.createEmitter(state.pipeline.getNodeId(EXTRA_NODE), input, 0));
    }
  }

  private static ObjectNode copyNode(Map<String, JsonNode> draft, String name) {
    ObjectNode copy = (ObjectNode) Objects.requireNonNull(draft.get(name), name).deepCopy();
    draft.put(name, copy);
    return copy;
  }
}
