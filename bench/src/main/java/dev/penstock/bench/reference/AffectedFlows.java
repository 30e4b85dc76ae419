package dev.penstock.bench.reference;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * The flows that one change affects, computed from the graphs before and after it.
 *
 * @param required the flows whose logic differs or whose windows are split, which the announced
 *     scope must hold
 * @param permitted the flows that pass through an edited node or edge or a split window, which it
 *     may hold
 */
public record AffectedFlows(Set<Flow> required, Set<Flow> permitted) {
  private static final List<String> LOGIC_PROPERTIES =
      List.of("kind", "schema", "partitions", "steps", "routes");

  /** An ingestor's records as they pass through a node. */
  public record Flow(String ingestor, String node) {}

  /** Compares {@code revision}, which {@code operations} produced, with its predecessor. */
  public static AffectedFlows computeFlows(
      GraphHistory graphs, long revision, List<Operation> operations) {
    Set<String> edited = new TreeSet<>();
    for (Operation operation : operations) {
      if (!Objects.equals(
          graphs.findNode(operation.node(), revision - 1),
          graphs.findNode(operation.node(), revision))) {
        edited.add(operation.node());
      }
    }
    Set<String> ingestors = graphs.listIngestors(edited, revision - 1);
    ingestors.addAll(graphs.listIngestors(edited, revision));
    AffectedFlows flows = new AffectedFlows(new LinkedHashSet<>(), new LinkedHashSet<>());
    for (String ingestor : ingestors) {
      Set<String> reached = new TreeSet<>();
      Map<String, Long> before =
          computeSignatures(graphs.listDownstream(ingestor, revision - 1), edited, reached);
      Map<String, Long> after =
          computeSignatures(graphs.listDownstream(ingestor, revision), edited, reached);
      for (NodeVersion node : graphs.listDownstream(ingestor, revision)) {
        if (node.hasWindow()
            && graphs.getWindowRevisions(node).findSplit(revision - 1, revision) != 0) {
          flows.permitted.add(new Flow(ingestor, node.id()));
          graphs.listDownstream(node.id(), revision).stream()
              .skip(1)
              .forEach(consumer -> {
                reached.add(consumer.id());
                flows.required.add(new Flow(ingestor, consumer.id()));
              });
        }
      }
      for (String node : reached) {
        flows.permitted.add(new Flow(ingestor, node));
        if (!Objects.equals(before.get(node), after.get(node))) {
          flows.required.add(new Flow(ingestor, node));
        }
      }
    }
    return flows;
  }

  /** Hashes each node with its paths, and adds those at or below an edit to {@code reached}. */
  private static Map<String, Long> computeSignatures(
      List<NodeVersion> nodes, Set<String> edited, Set<String> reached) {
    Map<String, Long> signatures = new HashMap<>();
    Set<String> belowEdit = new HashSet<>();
    for (NodeVersion node : nodes) {
      StringBuilder logic = new StringBuilder(node.id()).append(node.createdRevision());
      LOGIC_PROPERTIES.forEach(property -> logic.append(node.definition().path(property)));
      if (node.hasKind("emitter")) {
        logic.append(node.getDestination()).append(node.getFormat());
      }
      boolean isBelowEdit = edited.contains(node.id());
      for (NodeVersion.Input input : node.inputs()) {
        if (signatures.containsKey(input.node())) {
          logic.append(signatures.get(input.node())).append(input.route());
          isBelowEdit |= belowEdit.contains(input.node());
        }
      }
      if (isBelowEdit) {
        belowEdit.add(node.id());
      }
      signatures.put(node.id(), Hashes.hashText(logic));
    }
    reached.addAll(belowEdit);
    return signatures;
  }
}
