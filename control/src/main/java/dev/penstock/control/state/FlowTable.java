package dev.penstock.control.state;

import dev.penstock.graph.FlowNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The flows, and the node versions and logs that their unretired segments use. */
public final class FlowTable {
  private final Map<FlowId, FlowRecord> byId = new LinkedHashMap<>();
  private final Map<String, FlowNode> programs = new LinkedHashMap<>();
  private final SetIndex<Long, FlowId> idsByNode = new SetIndex<>();
  private final SetIndex<Long, FlowId> idsByIngestor = new SetIndex<>();

  /** The flows that have a closed segment in each group. */
  private final SetIndex<OrderGroup, FlowId> closedIdsByGroup = new SetIndex<>();

  private final SetIndex<String, OrderGroup> closedGroupsByDomain = new SetIndex<>();
  private final Map<String, Integer> programUseCounts = new HashMap<>();
  private final Map<Long, Integer> inputLogUseCounts = new HashMap<>();
  private final Map<Long, Integer> segmentCountsByCloseRevision = new HashMap<>();

  public @Nullable FlowRecord find(FlowId id) {
    return byId.get(id);
  }

  public FlowRecord get(FlowId id) {
    return Objects.requireNonNull(byId.get(id), () -> "No flow: id=" + id);
  }

  public Collection<FlowRecord> getAll() {
    return Collections.unmodifiableCollection(byId.values());
  }

  public Set<FlowId> getIdsByNode(long nodeKey) {
    return idsByNode.get(nodeKey);
  }

  Set<FlowId> getIdsByIngestor(long ingestorKey) {
    return idsByIngestor.get(ingestorKey);
  }

  public FlowNode getProgram(String signature) {
    return Objects.requireNonNull(
        programs.get(signature), () -> "No program: signature=" + signature);
  }

  /** Returns whether every segment that {@code revision} closed has retired. */
  public boolean isRetired(long revision) {
    return !segmentCountsByCloseRevision.containsKey(revision);
  }

  /** Returns the group of {@code segment}, or null if its node observes no order. */
  public @Nullable OrderGroup findGroup(FlowRecord flow, FlowRecord.Segment segment) {
    return OrderGroup.find(getProgram(segment.version().signature()), flow.id().ingestorKey());
  }

  /** Returns the flows that have a closed segment in {@code group}. */
  Set<FlowId> getClosedIds(OrderGroup group) {
    return closedIdsByGroup.get(group);
  }

  /** Returns the groups of {@code domain} that have a closed segment. */
  Set<OrderGroup> getClosedGroups(String domain) {
    return closedGroupsByDomain.get(domain);
  }

  /** Returns whether a segment runs in the node or reads its log. */
  boolean isNodeUsed(long nodeKey) {
    return inputLogUseCounts.containsKey(nodeKey) || !idsByNode.get(nodeKey).isEmpty();
  }

  List<FlowNode> copyPrograms() {
    return List.copyOf(programs.values());
  }

  /** Adds node versions, each of which a segment is about to use. */
  void addPrograms(Collection<FlowNode> nodes) {
    nodes.forEach(node -> programs.putIfAbsent(node.signature(), node));
  }

  /** Returns an emitter's {@code version} with other id suffixes or another destination. */
  FlowRecord.Version addDerivedVersion(
      FlowRecord.Version version,
      String signature,
      List<FlowNode.Input> inputs,
      String destination) {
    FlowNode old = getProgram(version.signature());
    programs.putIfAbsent(
        signature,
        new FlowNode(
            signature,
            old.nodeKey(),
            old.nodeId(),
            old.kind(),
            old.logicJson(),
            old.inputSchema(),
            old.outputSchema(),
            old.routeNames(),
            List.copyOf(inputs),
            old.ownsLog(),
            old.stateId(),
            destination));
    List<String> signatures = new ArrayList<>(version.programSignatures());
    Collections.replaceAll(signatures, old.signature(), signature);
    return new FlowRecord.Version(signature, destination, signatures, version.inputLogKeys());
  }

  /** Stores {@code flow}, or removes it if it has no segment. */
  void put(FlowRecord flow) {
    boolean present = !flow.segments().isEmpty();
    FlowRecord previous = present ? byId.put(flow.id(), flow) : byId.remove(flow.id());
    if (previous != null) {
      updateIndexes(previous, false);
    }
    if (present) {
      updateIndexes(flow, true);
    }
  }

  /** Drops those of {@code signatures} that no segment uses. */
  void removeUnusedPrograms(List<String> signatures) {
    for (String signature : signatures) {
      if (!programUseCounts.containsKey(signature)) {
        programs.remove(signature);
      }
    }
  }

  private void updateIndexes(FlowRecord flow, boolean present) {
    idsByNode.update(flow.id().nodeKey(), flow.id(), present);
    idsByIngestor.update(flow.id().ingestorKey(), flow.id(), present);
    int delta = present ? 1 : -1;
    for (FlowRecord.Segment segment : flow.segments()) {
      FlowRecord.Version version = segment.version();
      version.programSignatures().forEach(key -> addCount(programUseCounts, key, delta));
      version.inputLogKeys().forEach(key -> addCount(inputLogUseCounts, key, delta));
      if (segment.isClosed()) {
        addCount(segmentCountsByCloseRevision, segment.closeRevision(), delta);
        OrderGroup group = findGroup(flow, segment);
        if (group != null) {
          closedIdsByGroup.update(group, flow.id(), present);
          closedGroupsByDomain.update(group.domain(), group, !getClosedIds(group).isEmpty());
        }
      }
    }
  }

  private static <K> void addCount(Map<K, Integer> counts, K key, int delta) {
    if (counts.merge(key, delta, Integer::sum) == 0) {
      counts.remove(key);
    }
  }
}
