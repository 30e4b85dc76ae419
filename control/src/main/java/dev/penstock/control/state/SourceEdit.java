package dev.penstock.control.state;

import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.Planner;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A change of the subscription that an ingestor reads. A subscription is null without a source.
 *
 * @param oldDefinitionJson the ingestor's definition before the change; empty if it is new
 */
public record SourceEdit(
    long ingestorKey,
    String oldDefinitionJson,
    @Nullable String oldSubscription,
    @Nullable String newSubscription) {
  /** Returns the subscriptions that {@code edit} changes. */
  public static List<SourceEdit> findEdits(
      Planner planner, Graph before, Graph after, GraphEdit edit) {
    List<Long> nodeKeys = new ArrayList<>(edit.removedNodeKeys());
    edit.nodes().forEach(node -> nodeKeys.add(node.node().nodeKey()));
    List<SourceEdit> edits = new ArrayList<>();
    for (long key : nodeKeys) {
      GraphNode old = before.findNodeByKey(key);
      String oldSubscription = planner.findSubscription(old);
      String newSubscription = planner.findSubscription(after.findNodeByKey(key));
      if (!Objects.equals(oldSubscription, newSubscription)) {
        String oldJson = old == null ? "" : old.definitionJson();
        edits.add(new SourceEdit(key, oldJson, oldSubscription, newSubscription));
      }
    }
    return edits;
  }
}
