package dev.penstock.graph;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Multimaps;
import dev.penstock.core.connector.SinkAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the id suffixes of the flows in a change's scope. An input or an emitter keeps its suffix
 * unless that would repeat an id. A task appends one suffix to all records of a stream, so the
 * ingestors of an {@linkplain IngestorGroups group} get the same. Used once.
 */
final class SuffixAssigner {
  private record Input(Flow flow, Flow.Link link, @Nullable String oldSuffix) {}

  private record InputGroup(String reference, long groupKey) {}

  private final Graph oldGraph;
  private final Graph graph;
  private final FormerSuffixes former;
  private final List<NodeProblem> problems;
  private final OverlapAnalysis overlaps = new OverlapAnalysis();
  private final Map<Flow, FlowSuffixes> assigned = new LinkedHashMap<>();

  /** The assigned flows that are outside the scope unless they get another suffix. */
  private final Set<Flow> uneditedFlows = new HashSet<>();

  /** The keys of the ingestors in scope at each node that is yet to be assigned, upstream first. */
  private final TreeMap<GraphNode, Set<Long>> pendingKeysByNode =
      new TreeMap<>(Comparator.comparingInt(GraphNode::depth).thenComparing(GraphNode::nodeId));

  private final List<List<Flow>> emitterGroups = new ArrayList<>();
  private final Set<Flow> resuffixedEmitters = new HashSet<>();
  private final Map<Graph.DeliveryKey, SuffixAllocator<Flow>> allocatorsByDelivery =
      new HashMap<>();
  private final Map<Long, IngestorGroups> outputGroupsByNodeKey = new HashMap<>();
  private final Interner<FlowSuffixes> interner = Interners.newStrongInterner();
  private final Map<Flow, Set<String>> endingsByFlow = new HashMap<>();
  private final Map<String, String> scopesByDestination = new HashMap<>();

  /** {@code graph} has the edges after the change, and the suffixes that its nodes have stored. */
  SuffixAssigner(Graph oldGraph, Graph graph, Renames renames, List<NodeProblem> problems) {
    this.oldGraph = oldGraph;
    this.graph = graph;
    former = new FormerSuffixes(oldGraph, renames);
    this.problems = problems;
  }

  /** Returns the nodes that must store other suffixes. */
  List<GraphNode> assignSuffixes(List<FlowChange> changes) {
    Set<Long> outdatedKeys = new TreeSet<>();
    for (FlowChange change : changes) {
      GraphNode node = graph.findNodeByKey(change.nodeKey());
      if (node != null) {
        scheduleFlow(node, change.ingestorKey());
        if (change.newNode() == null
            && node.idSuffixes() != null
            && node.idSuffixes().byIngestor().containsKey(change.ingestorKey())) {
          outdatedKeys.add(node.nodeKey());
        }
      }
    }
    while (!pendingKeysByNode.isEmpty()) {
      Map.Entry<GraphNode, Set<Long>> next = pendingKeysByNode.pollFirstEntry();
      assignNode(next.getKey(), next.getValue());
    }
    // The emitters that were at the sink come first, and of those the ones outside the scope.
    emitterGroups.stream()
        .sorted(
            Comparator.<List<Flow>, Boolean>comparing(
                    group -> group.stream().allMatch(flow -> findContinuedFlow(flow) == null))
                .thenComparing(group -> findDeclaredSuffix(group.getFirst()) == null)
                .thenComparing(group -> group.stream().noneMatch(uneditedFlows::contains))
                .thenComparing(group -> group.getFirst().getNode().nodeId()))
        .toList()
        .forEach(this::assignEmitter);
    assigned.keySet().stream()
        .filter(this::isOutdated)
        .forEach(flow -> outdatedKeys.add(flow.getNode().nodeKey()));
    return outdatedKeys.stream().map(key -> storeSuffixes(graph.getNodeByKey(key))).toList();
  }

  private void scheduleFlow(GraphNode node, long ingestorKey) {
    pendingKeysByNode.computeIfAbsent(node, _ -> new TreeSet<>()).add(ingestorKey);
  }

  private void assignNode(GraphNode node, Set<Long> ingestorKeys) {
    Map<Long, Flow> flowsByIngestor = graph.getFlows(node.nodeId());
    List<Flow> edited =
        ingestorKeys.stream().flatMap(key -> Stream.ofNullable(flowsByIngestor.get(key))).toList();
    boolean isGrouped =
        graph.streams.containsKey(node.nodeKey())
            && (node.inputs().size() > 1
                || former.mayHaveSuffixes(node.nodeId())
                || edited.stream().anyMatch(this::sharesSink));
    List<Flow> unedited = isGrouped ? findUneditedFlows(node, ingestorKeys) : List.of();
    uneditedFlows.addAll(unedited);
    // An ingestor that joins a stream gets the suffixes of those that are in it.
    List<Flow> flows =
        Stream.concat(
                unedited.stream(),
                edited.stream()
                    .sorted(Comparator.comparing(flow -> isGrouped && !former.wasInStream(flow))))
            .toList();
    assignInputs(flows);
    if (node.sink() != null) {
      IngestorGroups groups = new IngestorGroups();
      if (isGrouped) {
        groups.addStreams(graph, graph.getStreamFlows(node.nodeId()).keySet());
      }
      Multimaps.index(flows, flow -> groups.findGroupKey(flow.getIngestorKey()))
          .asMap()
          .values()
          .forEach(group -> addEmitterGroup(List.copyOf(group)));
    }
    for (Flow flow : unedited) {
      if (isOutdated(flow)) {
        graph
            .getConsumerIds(node.nodeId())
            .forEach(id -> scheduleFlow(graph.getNode(id), flow.getIngestorKey()));
      }
    }
  }

  /** Returns the node's other flows that share a stream with an edited one in either graph. */
  private List<Flow> findUneditedFlows(GraphNode node, Set<Long> editedKeys) {
    IngestorGroups groups = new IngestorGroups();
    for (Graph version : List.of(oldGraph, graph)) {
      groups.addStreams(version, version.getExecutedFlows(node.nodeKey()).inputs().keySet());
    }
    Set<Long> groupKeys = editedKeys.stream().map(groups::findGroupKey).collect(Collectors.toSet());
    return graph.getFlows(node.nodeId()).values().stream()
        .filter(flow ->
            !editedKeys.contains(flow.getIngestorKey())
                && groupKeys.contains(groups.findGroupKey(flow.getIngestorKey())))
        .toList();
  }

  /** The inputs that {@code flows} have had come first. */
  private void assignInputs(List<Flow> flows) {
    Map<InputGroup, List<Input>> inputsByGroup = new LinkedHashMap<>();
    for (Flow flow : flows) {
      Map<String, String> oldSuffixes = former.findInputSuffixes(flow);
      for (Flow.Link link : flow.getLinks()) {
        String reference = formatReference(link);
        long groupKey = getOutputGroups(link.source()).findGroupKey(flow.getIngestorKey());
        inputsByGroup
            .computeIfAbsent(new InputGroup(reference, groupKey), _ -> new ArrayList<>())
            .add(new Input(flow, link, oldSuffixes.get(reference)));
      }
    }
    Map<Flow, SuffixAllocator<Flow.Link>> allocators = new HashMap<>();
    Map<Flow, Map<String, String>> suffixesByFlow = new HashMap<>();
    List<List<Input>> groups = new ArrayList<>(inputsByGroup.values());
    groups.sort(Comparator.comparing(inputs -> findOldSuffix(inputs).isEmpty()));
    for (List<Input> inputs : groups) {
      String suffix = allocateInputSuffix(inputs, allocators);
      for (Input input : inputs) {
        suffixesByFlow
            .computeIfAbsent(input.flow, _ -> new TreeMap<>())
            .put(FlowSuffixes.formatInput(input.link), suffix);
      }
    }
    for (Flow flow : flows) {
      assigned.put(
          flow, interner.intern(new FlowSuffixes(suffixesByFlow.getOrDefault(flow, Map.of()), "")));
    }
  }

  private String allocateInputSuffix(
      List<Input> inputs, Map<Flow, SuffixAllocator<Flow.Link>> allocators) {
    String name = formatReference(inputs.getFirst().link);
    List<SuffixAllocator.Request<Flow.Link>> requests =
        inputs.stream()
            .filter(input -> input.flow.getLinks().size() > 1)
            .map(input ->
                new SuffixAllocator.Request<>(
                    allocators.computeIfAbsent(
                        input.flow, _ -> new SuffixAllocator<>(overlaps::overlaps)),
                    input.link,
                    getEndings(input.link.source())))
            .toList();
    String preferred =
        findOldSuffix(inputs)
            .orElseGet(() -> inputs.stream().anyMatch(this::overlapsSibling) ? "/" + name : "");
    return SuffixAllocator.allocateSharedSuffix(requests, preferred, name);
  }

  private boolean overlapsSibling(Input input) {
    List<Flow.Link> links = input.flow.getLinks();
    return overlaps.overlapsSibling(links, links.indexOf(input.link));
  }

  private static Optional<String> findOldSuffix(List<Input> inputs) {
    return inputs.stream().flatMap(input -> Stream.ofNullable(input.oldSuffix)).findFirst();
  }

  private IngestorGroups getOutputGroups(Flow source) {
    return outputGroupsByNodeKey.computeIfAbsent(
        source.getNode().nodeKey(),
        key ->
            new IngestorGroups()
                .addStreams(graph, graph.getExecutedFlows(key).getOutputs().keySet()));
  }

  /** Gives the flows of one emitter and group their preferred suffix. */
  private void addEmitterGroup(List<Flow> group) {
    String suffix = findDeclaredSuffix(group.getFirst());
    if (suffix == null) {
      suffix =
          group.stream()
              .filter(flow -> !former.hasDeclaredSuffix(flow))
              .flatMap(flow -> Stream.ofNullable(former.findEmitterSuffix(flow)))
              .findFirst()
              .orElse("");
    }
    for (Flow flow : group) {
      setEmitterSuffix(flow, suffix);
      if (!suffix.equals(former.findEmitterSuffix(flow))) {
        resuffixedEmitters.add(flow);
      }
    }
    if (group.stream().anyMatch(this::sharesSink)) {
      emitterGroups.add(group);
    }
  }

  private void assignEmitter(List<Flow> group) {
    Flow first = group.getFirst();
    String nodeId = first.getNode().nodeId();
    String preferred = getSuffixes(first).emitterSuffix();
    List<SuffixAllocator.Request<Flow>> requests =
        group.stream()
            .map(flow ->
                new SuffixAllocator.Request<>(
                    allocatorsByDelivery.computeIfAbsent(getDelivery(flow), this::createAllocator),
                    flow,
                    getEndings(flow)))
            .toList();
    if (findDeclaredSuffix(first) == null) {
      String suffix = SuffixAllocator.allocateSharedSuffix(requests, preferred, nodeId);
      group.forEach(flow -> setEmitterSuffix(flow, suffix));
      return;
    }
    for (SuffixAllocator.Request<Flow> request : requests) {
      Flow other = request.findConflict(preferred);
      if (other != null) {
        problems.add(
            new NodeProblem(
                nodeId,
                "idSuffix",
                "With idSuffix='%s', records of %s would get the ids that %s gives them at this sink; choose another suffix"
                    .formatted(
                        preferred, request.path().getIngestorId(), other.getNode().nodeId())));
      }
      request.allocator().addPath(request.path(), preferred, request.upstreamEndings());
    }
  }

  /** Returns an allocator with the emitters whose suffixes the change cannot alter. */
  private SuffixAllocator<Flow> createAllocator(Graph.DeliveryKey delivery) {
    SuffixAllocator<Flow> allocator = new SuffixAllocator<>(this::canRepeatIds);
    for (String nodeId : graph.emittersByDelivery.get(delivery)) {
      Flow flow = Objects.requireNonNull(graph.getFlows(nodeId).get(delivery.ingestorKey()));
      if (!assigned.containsKey(flow)) {
        allocator.addPath(
            flow, Objects.requireNonNull(former.findEmitterSuffix(flow)), getEndings(flow));
      }
    }
    return allocator;
  }

  private void setEmitterSuffix(Flow flow, String suffix) {
    assigned.put(flow, interner.intern(getSuffixes(flow).withEmitterSuffix(suffix)));
  }

  private boolean sharesSink(Flow flow) {
    return flow.getNode().destination() != null
        && graph.emittersByDelivery.get(getDelivery(flow)).size() > 1;
  }

  private Graph.DeliveryKey getDelivery(Flow emitter) {
    return new Graph.DeliveryKey(getScope(emitter), emitter.getIngestorKey());
  }

  /**
   * Topics of one name that share no broker may have equal ids if they declare or have had them.
   */
  private boolean canRepeatIds(Flow emitter, Flow other) {
    if (!overlaps.canReachBoth(emitter, other)) {
      return false;
    }
    Flow old = findContinuedFlow(emitter);
    Flow otherOld = findContinuedFlow(other);
    return SinkAddress.parseDestination(getDestination(emitter))
            .isSameSink(SinkAddress.parseDestination(getDestination(other)))
        || (findDeclaredSuffix(emitter) == null
            && (old == null || otherOld == null || !overlaps.canReachBoth(old, otherOld)));
  }

  /** Returns the emitter's old flow if that has the same sink and the preferred suffix. */
  private @Nullable Flow findContinuedFlow(Flow emitter) {
    Flow old = former.findOldFlow(emitter);
    return old != null
            && old.getNode().destination() != null
            && getScope(old).equals(getScope(emitter))
            && !resuffixedEmitters.contains(emitter)
        ? old
        : null;
  }

  /** Returns the last suffixes of the ids that have passed the inputs of {@code flow}. */
  private Set<String> getEndings(Flow flow) {
    Set<String> endings = endingsByFlow.get(flow);
    if (endings == null) {
      endings = new TreeSet<>();
      FlowSuffixes suffixes = getSuffixes(flow);
      for (Flow.Link link : flow.getLinks()) {
        String suffix = suffixes.getInputSuffix(link);
        endings.addAll(suffix.isEmpty() ? getEndings(link.source()) : Set.of(suffix));
      }
      endingsByFlow.put(flow, endings);
    }
    return endings;
  }

  private FlowSuffixes getSuffixes(Flow flow) {
    FlowSuffixes suffixes = assigned.get(flow);
    return suffixes == null ? FlowSuffixes.of(flow) : suffixes;
  }

  private boolean isOutdated(Flow flow) {
    return !getSuffixes(flow).equals(FlowSuffixes.of(flow));
  }

  private GraphNode storeSuffixes(GraphNode node) {
    String declared = node.findDeclaredSuffix();
    Map<Long, FlowSuffixes> byIngestor = new TreeMap<>();
    graph
        .getFlows(node.nodeId())
        .forEach((ingestorKey, flow) -> {
          FlowSuffixes suffixes = getSuffixes(flow).removeEmptySuffixes();
          byIngestor.put(ingestorKey, declared == null ? suffixes : suffixes.withEmitterSuffix(""));
        });
    byIngestor.values().removeIf(FlowSuffixes.NONE::equals);
    return node.withIdSuffixes(new IdSuffixes(declared, byIngestor));
  }

  private String getScope(Flow emitter) {
    return scopesByDestination.computeIfAbsent(getDestination(emitter), IdSuffixes::getScope);
  }

  private static String getDestination(Flow emitter) {
    return Objects.requireNonNull(emitter.getNode().destination());
  }

  private @Nullable String findDeclaredSuffix(Flow flow) {
    return graph.getNode(flow.getNode().nodeId()).findDeclaredSuffix();
  }

  static String formatReference(Flow.Link link) {
    return new GraphNode.Edge(link.source().getNode().nodeId(), link.route()).formatReference();
  }
}
