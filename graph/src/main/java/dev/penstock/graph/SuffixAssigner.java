package dev.penstock.graph;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.penstock.core.connector.SinkAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the id suffixes of the flows in a change's scope. An input or an emitter keeps its suffix
 * unless that would repeat an id. Used once.
 */
final class SuffixAssigner {
  private final Graph oldGraph;
  private final Graph graph;
  private final Renames renames;
  private final List<NodeProblem> problems;
  private final OverlapAnalysis overlaps = new OverlapAnalysis();
  private final Map<Flow, FlowSuffixes> assigned = new HashMap<>();
  private final Interner<FlowSuffixes> interner = Interners.newStrongInterner();
  private final Map<Flow, Set<String>> endingsByFlow = new HashMap<>();
  private final Map<String, String> scopesByDestination = new HashMap<>();

  /** {@code graph} has the edges after the change, and the suffixes that its nodes have stored. */
  SuffixAssigner(Graph oldGraph, Graph graph, Renames renames, List<NodeProblem> problems) {
    this.oldGraph = oldGraph;
    this.graph = graph;
    this.renames = renames;
    this.problems = problems;
  }

  /** Returns the nodes that must store other suffixes. {@code changes} start upstream. */
  List<GraphNode> assignSuffixes(List<FlowChange> changes) {
    Set<Graph.DeliveryKey> deliveries = new TreeSet<>();
    for (FlowChange change : changes) {
      Flow flow = graph.findFlow(change.nodeKey(), change.ingestorKey());
      if (flow != null) {
        assigned.put(
            flow, interner.intern(new FlowSuffixes(assignInputs(flow), getPreferredSuffix(flow))));
        if (flow.getNode().destination() != null) {
          deliveries.add(new Graph.DeliveryKey(getScope(flow), change.ingestorKey()));
        }
      }
    }
    deliveries.forEach(this::assignEmitters);
    Set<Long> outdatedKeys = new TreeSet<>();
    changes.stream().filter(this::isOutdated).forEach(change -> outdatedKeys.add(change.nodeKey()));
    return outdatedKeys.stream()
        .map(key -> storeSuffixes(Objects.requireNonNull(graph.findNodeByKey(key))))
        .toList();
  }

  private Map<String, String> assignInputs(Flow flow) {
    Flow old = findOldFlow(flow);
    Map<String, String> keptByReference = new HashMap<>();
    if (old != null) {
      FlowSuffixes oldSuffixes = FlowSuffixes.of(old);
      for (Flow.Link link : old.getLinks()) {
        String oldId = link.source().getNode().nodeId();
        String newId = renames.getNewId(oldId);
        if (oldId.equals(getOldId(newId))) {
          keptByReference.put(
              new GraphNode.Edge(newId, link.route()).formatReference(),
              oldSuffixes.getInputSuffix(link));
        }
      }
    }
    List<Flow.Link> links = new ArrayList<>(flow.getLinks());
    links.sort(Comparator.comparing(link -> !keptByReference.containsKey(formatReference(link))));
    SuffixAllocator<Flow.Link> allocator = new SuffixAllocator<>(overlaps::overlaps);
    Map<String, String> suffixes = new TreeMap<>();
    for (int index = 0; index < links.size(); index++) {
      Flow.Link link = links.get(index);
      String name = formatReference(link);
      String suffix = keptByReference.get(name);
      if (suffix == null) {
        suffix = overlaps.overlapsSibling(links, index) ? "/" + name : "";
      }
      if (links.size() > 1) {
        suffix = allocator.allocateSuffix(link, suffix, name, getEndings(link.source()));
      }
      suffixes.put(FlowSuffixes.formatInput(link), suffix);
    }
    return suffixes;
  }

  private String getPreferredSuffix(Flow flow) {
    String declared = findDeclaredSuffix(graph, flow);
    Flow old = findOldFlow(flow);
    if (declared != null) {
      return declared;
    }
    return old == null
            || flow.getNode().destination() == null
            || findDeclaredSuffix(oldGraph, old) != null
        ? ""
        : old.getNode().getEmitterSuffix();
  }

  /**
   * The emitters outside the scope come first, then those that were at the sink, then the others.
   */
  private void assignEmitters(Graph.DeliveryKey delivery) {
    Set<String> emitterIds = graph.emittersByDelivery.get(delivery);
    if (emitterIds.size() == 1) {
      return;
    }
    List<Flow> emitters =
        emitterIds.stream()
            .map(id -> Objects.requireNonNull(graph.getFlows(id).get(delivery.ingestorKey())))
            .sorted(
                Comparator.<Flow, Boolean>comparing(assigned::containsKey)
                    .thenComparing(flow -> findContinuedFlow(flow) == null)
                    .thenComparing(flow -> findDeclaredSuffix(graph, flow) == null))
            .toList();
    SuffixAllocator<Flow> allocator = new SuffixAllocator<>(this::canRepeatIds);
    for (Flow flow : emitters) {
      FlowSuffixes suffixes = getSuffixes(flow);
      String nodeId = flow.getNode().nodeId();
      String suffix = suffixes.emitterSuffix();
      if (assigned.containsKey(flow) && findDeclaredSuffix(graph, flow) == null) {
        assigned.put(
            flow,
            suffixes.withEmitterSuffix(
                allocator.allocateSuffix(flow, suffix, nodeId, getEndings(flow))));
        continue;
      }
      Flow other =
          assigned.containsKey(flow)
              ? allocator.findConflict(flow, suffix, getEndings(flow))
              : null;
      if (other != null) {
        problems.add(
            new NodeProblem(
                nodeId,
                "idSuffix",
                "With idSuffix='%s', records of %s would get the ids that %s gives them at this sink; choose another suffix"
                    .formatted(suffix, flow.getIngestorId(), other.getNode().nodeId())));
      }
      allocator.addPath(flow, suffix, getEndings(flow));
    }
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
        || (findDeclaredSuffix(graph, emitter) == null
            && (old == null || otherOld == null || !overlaps.canReachBoth(old, otherOld)));
  }

  /** Returns the emitter's old flow if that has the same sink and the preferred suffix. */
  private @Nullable Flow findContinuedFlow(Flow emitter) {
    Flow old = findOldFlow(emitter);
    return old != null
            && old.getNode().destination() != null
            && getScope(old).equals(getScope(emitter))
            && old.getNode().getEmitterSuffix().equals(getPreferredSuffix(emitter))
        ? old
        : null;
  }

  /** Goes by names, so that a node or an ingestor with a new identity keeps its suffixes. */
  private @Nullable Flow findOldFlow(Flow flow) {
    GraphNode ingestor = oldGraph.findNode(getOldId(flow.getIngestorId()));
    return ingestor == null
        ? null
        : oldGraph.getFlows(getOldId(flow.getNode().nodeId())).get(ingestor.nodeKey());
  }

  /** Returns an empty string for a new node that takes the id of a renamed one. */
  private String getOldId(String nodeId) {
    return renames
        .getOldIds()
        .getOrDefault(nodeId, renames.getNewId(nodeId).equals(nodeId) ? nodeId : "");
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

  private boolean isOutdated(FlowChange change) {
    Flow flow = graph.findFlow(change.nodeKey(), change.ingestorKey());
    if (flow != null) {
      return !getSuffixes(flow).equals(FlowSuffixes.of(flow));
    }
    GraphNode node = graph.findNodeByKey(change.nodeKey());
    return node != null
        && node.idSuffixes() != null
        && node.idSuffixes().byIngestor().containsKey(change.ingestorKey());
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

  private static @Nullable String findDeclaredSuffix(Graph owner, Flow flow) {
    return owner.getNode(flow.getNode().nodeId()).findDeclaredSuffix();
  }

  static String formatReference(Flow.Link link) {
    return new GraphNode.Edge(link.source().getNode().nodeId(), link.route()).formatReference();
  }
}
