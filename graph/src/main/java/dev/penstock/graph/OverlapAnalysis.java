package dev.penstock.graph;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether copies of one record can travel over two edges of one ingestor's flows. They can
 * if two paths lead back to a node that they leave by the same route or by no route. Results are
 * memoized per pair of edges, so the cost is polynomial in stacked diamonds.
 */
final class OverlapAnalysis {
  private record Pair(Flow.Link first, Flow.Link second) {}

  private final Map<Pair, Boolean> results = new HashMap<>();

  /** Returns whether the element {@code index} of {@code links} overlaps another element. */
  boolean overlapsSibling(List<Flow.Link> links, int index) {
    for (int i = 0; i < links.size(); i++) {
      if (i != index && overlaps(links.get(index), links.get(i))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether copies of one record can reach both nodes. */
  boolean canReachBoth(Flow first, Flow second) {
    return overlaps(new Flow.Link(first, null), new Flow.Link(second, null));
  }

  boolean overlaps(Flow.Link first, Flow.Link second) {
    if (first.source().getNode().nodeKey() == second.source().getNode().nodeKey()) {
      return first.route() == null
          || second.route() == null
          || first.route().equals(second.route());
    }
    // Stepping back from the deeper node cannot skip a node that both paths contain.
    if (first.source().getDepth() < second.source().getDepth()) {
      return overlaps(second, first);
    }
    Pair pair = new Pair(first, second);
    Boolean known = results.get(pair);
    if (known != null) {
      return known;
    }
    boolean found = false;
    for (Flow.Link upstream : first.source().getLinks()) {
      if (overlaps(upstream, second)) {
        found = true;
        break;
      }
    }
    results.put(pair, found);
    return found;
  }
}
