package dev.penstock.graph;

import dev.penstock.core.data.Field;
import dev.penstock.graph.PlanSummary.WindowEffect;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds a destination that gets sorted records both before and after a change, and all held ones
 * ahead of the later ones, whatever their event times. Only the edges count.
 */
public final class SortInterruptions {
  /** A sort, and the emitters and keyed state that observe the order of its outputs. */
  private record SortedOutput(
      GraphNode sort, Map<String, Set<Field>> keysByIngestor, List<GraphNode> destinations) {}

  private SortInterruptions() {}

  /** Describes such a destination of {@code plan}, which edits {@code base}, or returns null. */
  public static @Nullable String findConflict(Graph base, PlanResult.Plan plan) {
    List<SortedOutput> outputs = new ArrayList<>();
    for (StreamChange stream : plan.summary().streams()) {
      GraphNode node = plan.graph().findNodeByKey(stream.nodeKey());
      if (node != null && node.getLogic().hasSort()) {
        outputs.add(describeOutput(plan.graph(), node));
      }
    }
    Map<String, String> newIds = plan.summary().invertRenames();
    for (PlanSummary.Windows effect : plan.summary().windows()) {
      GraphNode sort = base.getNodeByKey(effect.nodeKey());
      if (!sort.getLogic().hasSort()) {
        continue;
      }
      SortedOutput old = describeOutput(base, sort);
      // No key has an order across a change that gives its ingestor's records another key.
      Predicate<SortedOutput> sharesKeys =
          output ->
              old.keysByIngestor.entrySet().stream()
                  .anyMatch(entry ->
                      !Collections.disjoint(
                          entry.getValue(),
                          output.keysByIngestor.getOrDefault(
                              newIds.getOrDefault(entry.getKey(), entry.getKey()), Set.of())));
      boolean isDrained = effect.effect() == WindowEffect.DRAIN;
      GraphNode destination =
          findInterrupted(base, old, outputs.stream().filter(sharesKeys).toList(), isDrained);
      if (destination != null) {
        return "%s, so the %s of %s can get older records of a key after them. Submit the change with a new id and allowReorder=true (--force); to keep the order, first stop the sources until the sort is empty"
            .formatted(
                (isDrained
                        ? "The change drains the sort in %s, which releases its held records early"
                        : "The records that the sort in %s holds would precede all later ones")
                    .formatted(sort.nodeId()),
                destination.sink() == null ? "state" : "sink",
                destination.nodeId());
      }
    }
    return null;
  }

  private static @Nullable GraphNode findInterrupted(
      Graph base, SortedOutput old, List<SortedOutput> outputs, boolean isDrained) {
    List<GraphNode> moved = new ArrayList<>(old.destinations);
    List<GraphNode> interrupted = new ArrayList<>();
    for (SortedOutput output : outputs) {
      if (output.sort.getIdentityKey() == old.sort.getIdentityKey()) {
        moved.removeIf(Destinations.matchAny(output.destinations, Destinations::listOrderKeys));
        // A record that is older than the drained ones leaves at once, also for a new destination.
        interrupted.addAll(isDrained ? output.destinations : List.of());
      }
    }
    if (!moved.isEmpty()) {
      Predicate<GraphNode> isMoved =
          Destinations.matchAny(moved, SortInterruptions::listSuccessorKeys);
      outputs.stream()
          .flatMap(output -> output.destinations.stream())
          .filter(isMoved)
          .forEach(interrupted::add);
    }
    if (!interrupted.isEmpty()) {
      // An earlier allowReorder has set the order of those aside.
      interrupted.removeIf(
          Destinations.matchAny(
              SortBypasses.findBypassed(base, old.sort), Destinations::listOrderKeys));
    }
    return interrupted.isEmpty() ? null : interrupted.getFirst();
  }

  /** An emitter that replaces another one under its id continues that stream, after its backlog. */
  private static List<String> listSuccessorKeys(GraphNode node) {
    List<String> keys = new ArrayList<>(Destinations.listOrderKeys(node));
    if (Destinations.hasStreamPerEmitter(node)) {
      Destinations.listSystemKeys(node).forEach(key -> keys.add(node.nodeId() + "@" + key));
    }
    return keys;
  }

  /** A drained record moves no watermark, so a later window or sort still orders by event time. */
  private static SortedOutput describeOutput(Graph graph, GraphNode sort) {
    List<GraphNode> destinations = new ArrayList<>();
    if (sort.getLogic().hasLaterState()) {
      destinations.add(sort);
    }
    Destinations.findReached(
            graph,
            graph.getConsumerIds(sort.nodeId()),
            node -> node.getLogic().holdingStep() == null)
        .stream()
        .filter(node -> node.sink() != null || node.getLogic().hasEarlierState())
        .forEach(destinations::add);
    return new SortedOutput(sort, RelayKeys.mapKeysByIngestor(graph, sort), destinations);
  }
}
