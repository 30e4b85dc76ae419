package dev.penstock.bench.reference;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Every revision of a graph, rebuilt from the operations that a client committed. Thread-safe. */
public final class GraphHistory {
  private final Map<String, TreeMap<Long, Optional<NodeVersion>>> versions = new HashMap<>();

  /** For each node, the nodes that read it in any revision. */
  private final Map<String, Set<String>> consumers = new HashMap<>();

  private final Map<String, WindowRevisions> windowRevisions = new HashMap<>();
  private long lastRevision;

  /** Adds a committed change. Revisions must be added in increasing order. */
  public synchronized void addRevision(long revision, List<Operation> operations) {
    if (revision <= lastRevision) {
      throw new IllegalArgumentException(
          "Expected increasing revisions: revision=%d, lastRevision=%d"
              .formatted(revision, lastRevision));
    }
    for (Operation operation : operations) {
      String id = operation.node();
      NodeVersion version = null;
      if (operation.definition() != null) {
        NodeVersion previous = findNode(id, lastRevision);
        long createdRevision = previous == null ? revision : previous.createdRevision();
        version = NodeVersion.parseDefinition(id, createdRevision, operation.definition());
        for (NodeVersion.Input input : version.inputs()) {
          consumers.computeIfAbsent(input.node(), _ -> new TreeSet<>()).add(id);
        }
      }
      versions
          .computeIfAbsent(id, _ -> new TreeMap<>())
          .put(revision, Optional.ofNullable(version));
    }
    lastRevision = revision;
  }

  public synchronized long getLastRevision() {
    return lastRevision;
  }

  public synchronized @Nullable NodeVersion findNode(String id, long revision) {
    TreeMap<Long, Optional<NodeVersion>> history = versions.get(id);
    Map.Entry<Long, Optional<NodeVersion>> entry =
        history == null ? null : history.floorEntry(revision);
    return entry == null ? null : entry.getValue().orElse(null);
  }

  /** Returns the definitions of all nodes of {@code revision} by id. */
  public synchronized Map<String, JsonNode> listDefinitions(long revision) {
    Map<String, JsonNode> definitions = new TreeMap<>();
    for (String id : versions.keySet()) {
      NodeVersion node = findNode(id, revision);
      if (node != null) {
        definitions.put(id, node.definition());
      }
    }
    return definitions;
  }

  /** Returns the node {@code id} and all nodes downstream of it, in topological order. */
  public synchronized List<NodeVersion> listDownstream(String id, long revision) {
    List<NodeVersion> postOrder = new ArrayList<>();
    NodeVersion node = findNode(id, revision);
    if (node != null) {
      visitConsumers(node, revision, new HashSet<>(), postOrder);
    }
    return postOrder.reversed();
  }

  /** Returns the ingestors whose records reach one of the nodes {@code ids}. */
  public synchronized Set<String> listIngestors(Collection<String> ids, long revision) {
    Set<String> ingestors = new TreeSet<>();
    Set<String> visited = new HashSet<>(ids);
    ArrayDeque<String> pending = new ArrayDeque<>(ids);
    while (!pending.isEmpty()) {
      NodeVersion node = findNode(pending.remove(), revision);
      if (node == null) {
        continue;
      }
      if (node.hasKind("ingestor")) {
        ingestors.add(node.id());
      }
      node.inputs().stream()
          .map(NodeVersion.Input::node)
          .filter(visited::add)
          .forEach(pending::add);
    }
    return ingestors;
  }

  synchronized WindowRevisions getWindowRevisions(NodeVersion junction) {
    return windowRevisions.computeIfAbsent(
        junction.id() + "@" + junction.createdRevision(), _ -> new WindowRevisions(this, junction));
  }

  private void visitConsumers(
      NodeVersion node, long revision, Set<String> visited, List<NodeVersion> postOrder) {
    for (String id : consumers.getOrDefault(node.id(), Set.of())) {
      NodeVersion consumer = findNode(id, revision);
      if (consumer != null
          && consumer.inputs().stream().anyMatch(input -> input.node().equals(node.id()))
          && visited.add(id)) {
        visitConsumers(consumer, revision, visited, postOrder);
      }
    }
    postOrder.add(node);
  }
}
