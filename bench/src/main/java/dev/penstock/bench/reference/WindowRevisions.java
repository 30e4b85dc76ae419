package dev.penstock.bench.reference;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The changes behind one junction with a {@code window}, and those that split it. Thread-safe. */
final class WindowRevisions {
  private final GraphHistory graphs;
  private final String nodeId;
  private final boolean keepsWindows;
  private final NavigableSet<Long> editRevisions = new TreeSet<>();
  private final NavigableSet<Long> splitRevisions = new TreeSet<>();

  /** The destinations that the junction's ingestors have reached since the last split. */
  private final Set<String> reachedDestinations = new HashSet<>();

  private long lastRevision;

  WindowRevisions(GraphHistory graphs, NodeVersion junction) {
    this.graphs = graphs;
    nodeId = junction.id();
    keepsWindows =
        junction
            .definition()
            .path("steps")
            .valueStream()
            .anyMatch(step -> step.path("window").has("correctFor"));
    lastRevision = junction.createdRevision();
    editRevisions.add(lastRevision);
  }

  /**
   * Returns the {@code _revision} of a window that is emitted while {@code revision} is current.
   */
  synchronized long getOutputRevision(long revision) {
    readUntil(revision);
    return Objects.requireNonNull(editRevisions.floor(revision));
  }

  /** Returns the first split after {@code fromRevision}, up to {@code toRevision}, or else 0. */
  synchronized long findSplit(long fromRevision, long toRevision) {
    readUntil(toRevision);
    Long revision = splitRevisions.higher(fromRevision);
    return revision == null || revision > toRevision ? 0 : revision;
  }

  private void readUntil(long revision) {
    for (; lastRevision < revision; lastRevision++) {
      List<NodeVersion> before = graphs.listDownstream(nodeId, lastRevision);
      List<NodeVersion> after = graphs.listDownstream(nodeId, lastRevision + 1);
      for (String ingestor : graphs.listIngestors(List.of(nodeId), lastRevision)) {
        reachedDestinations.addAll(findDestinations(graphs.listDownstream(ingestor, lastRevision)));
      }
      if (!before.equals(after)) {
        editRevisions.add(lastRevision + 1);
        Set<String> joining = findDestinations(after);
        boolean hasLeaving = !joining.containsAll(findDestinations(before));
        joining.removeAll(findDestinations(before));
        if (!keepsWindows && (hasLeaving || !Collections.disjoint(joining, reachedDestinations))) {
          splitRevisions.add(lastRevision + 1);
          reachedDestinations.clear();
        }
      }
    }
  }

  private static Set<String> findDestinations(List<NodeVersion> nodes) {
    return nodes.stream()
        .filter(node -> node.hasKind("emitter"))
        .map(NodeVersion::getDestination)
        .collect(Collectors.toCollection(HashSet::new));
  }
}
