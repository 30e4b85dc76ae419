package dev.penstock.testing.simulator;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlException;
import dev.penstock.graph.PlanSummary;
import dev.penstock.testing.simulator.NodeSpec.Template;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Submits changes and repairs, several at a time, and starts the sources of each new ingestor. */
final class SimulatedOperators {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Set<Feature> features;
  private final EditGenerator generator;
  private final SimulatedSites sites;
  private final SimulatedRepairs repairs;
  private int nextRequestNumber;
  private int outstandingCount;
  private boolean isStopping;

  SimulatedOperators(SimulatedCluster cluster, Set<Feature> features) {
    this.cluster = cluster;
    this.features = features;
    random = cluster.simulation.getRandom();
    generator = new EditGenerator(random, cluster.dataServers, features);
    sites = new SimulatedSites(cluster, features);
    repairs = new SimulatedRepairs(cluster, generator, features);
  }

  void createGraph() {
    submitRequiredGraph(generator.createGraph());
  }

  /** Starts one operator, who edits until {@link #stop}. */
  void startEditing() {
    if (random.nextInt(4) == 0) {
      stallSinks();
    }
    cluster.simulation.schedule(
        Duration.ofMillis(random.nextInt(4) == 0 ? 0 : random.nextInt(900)),
        () -> {
          if (!isStopping) {
            outstandingCount++;
            runAction(() -> {
              outstandingCount--;
              startEditing();
            });
          }
        });
  }

  /** Ends the pauses whose resume has missed a node because of a concurrent rename. */
  void resumeRenamedNodes() {
    if (features.contains(Feature.RENAMES)) {
      repairs.repeatResumes();
    }
  }

  void removeWindows() {
    submitRequiredGraph(generator.removeWindows(getGraph()));
  }

  void stop() {
    isStopping = true;
    sites.finishSoon();
  }

  boolean areChangesFinished() {
    return outstandingCount == 0 && !repairs.hasPauses();
  }

  boolean areSourcesFinished() {
    return sites.areFinished();
  }

  /** Gives the next actions a backlog to meet. */
  private void stallSinks() {
    List<Integer> destinations = getGraph().values().stream().map(NodeSpec::destination).toList();
    cluster.stalledDestinations.addAll(destinations);
    for (int destination : destinations) {
      cluster.simulation.schedule(
          Duration.ofMillis(random.nextInt(1500)),
          () -> cluster.stalledDestinations.remove(destination));
    }
  }

  private NavigableMap<Integer, NodeSpec> getGraph() {
    return cluster.history.getGraphs().getLast();
  }

  /** Submits a change that must not be refused. */
  void submitRequiredGraph(Map<Integer, NodeSpec> target) {
    outstandingCount++;
    submitChange(
        new ChangeSpec(getGraph(), findEdits(target), Set.of(), Set.of(), true, false, false),
        refusal -> {
          if (refusal != null) {
            throw new AssertionError("P7: a valid change was refused: " + refusal);
          }
          outstandingCount--;
        });
  }

  private void runAction(Runnable onDone) {
    List<TreeMap<Integer, NodeSpec>> graphs = cluster.history.getGraphs();
    List<NodeSpec> ingestors =
        graphs.getLast().values().stream()
            .filter(node -> node.isIngestor() && sites.isRunning(node))
            .toList();
    if (features.contains(Feature.REPAIRS) && random.nextInt(4) == 0) {
      repairs.repairBacklog(onDone);
    } else if (features.contains(Feature.PAUSES) && random.nextInt(6) == 0) {
      repairs.pauseNode(onDone);
    } else if (features.contains(Feature.REPROCESSING) && random.nextInt(4) == 0) {
      repairs.reprocessBacklog(onDone);
    } else if (features.contains(Feature.REPLACEMENT_UNDER_LOAD)
        && !ingestors.isEmpty()
        && random.nextInt(8) == 0) {
      NodeSpec ingestor = pick(ingestors);
      sites.prepareReplacement(ingestor, () -> replaceIngestor(ingestor, onDone));
    } else if (!ingestors.isEmpty()
        && random.nextInt(features.contains(Feature.INGESTOR_REPLACEMENT) ? 6 : 30) == 0) {
      NodeSpec ingestor = pick(ingestors);
      sites.suspend(ingestor, () -> endIngestor(ingestor, onDone));
    } else {
      submitChange(
          addOptions(findEdits(generator.editGraph(graphs.subList(1, graphs.size()))), null),
          _ -> onDone.run());
    }
  }

  /** Deletes, renames or replaces an ingestor whose sources are idle. */
  private void endIngestor(NodeSpec ingestor, Runnable onDone) {
    NavigableMap<Integer, NodeSpec> graph = getGraph();
    Map<Integer, NodeSpec> target = generator.endIngestor(graph, graph.get(ingestor.index()));
    NodeSpec replacement =
        features.contains(Feature.INGESTOR_REPLACEMENT) ? target.get(ingestor.index()) : null;
    submitIngestorChange(addOptions(findEdits(target), replacement), ingestor, onDone);
  }

  private void replaceIngestor(NodeSpec ingestor, Runnable onDone) {
    NodeSpec replacement = ingestor.withVariant(generator.pickIngestorVariant());
    submitIngestorChange(addOptions(new TreeMap<>(), replacement), ingestor, onDone);
  }

  private void submitIngestorChange(ChangeSpec change, NodeSpec ingestor, Runnable onDone) {
    submitChange(
        change,
        refusal -> {
          if (refusal != null || !change.edits().containsKey(ingestor.index())) {
            sites.resume(ingestor);
          }
          onDone.run();
        });
  }

  private Map<Integer, NodeSpec> findEdits(Map<Integer, NodeSpec> target) {
    Map<Integer, NodeSpec> current = getGraph();
    Map<Integer, NodeSpec> edits = new TreeMap<>();
    Stream.concat(current.keySet().stream(), target.keySet().stream())
        .filter(index ->
            !Objects.equals(current.get(index), target.get(index))
                || readsRenamedNode(target.get(index), current, target))
        .forEach(index -> edits.put(index, target.get(index)));
    return edits;
  }

  private static boolean readsRenamedNode(
      NodeSpec node, Map<Integer, NodeSpec> current, Map<Integer, NodeSpec> target) {
    return node.inputs().stream()
        .anyMatch(input ->
            current.get(input.index()).isRenamed() != target.get(input.index()).isRenamed());
  }

  /** {@code replacedIngestor} may be null. */
  private ChangeSpec addOptions(Map<Integer, NodeSpec> edits, NodeSpec replacedIngestor) {
    Set<Integer> replacedIndexes = new TreeSet<>();
    Set<Integer> resetIndexes = new TreeSet<>();
    boolean editsState = features.contains(Feature.STATE_EDITS);
    for (NodeSpec old : getGraph().values()) {
      NodeSpec node = edits.get(old.index());
      if (node == null || node.isIngestor() || node.isRenamed() != old.isRenamed()) {
        continue;
      }
      if (features.contains(Feature.NODE_REPLACEMENT) && random.nextInt(4) == 0) {
        replacedIndexes.add(node.index());
      } else if (editsState && node.isJunction() && random.nextInt(8) == 0) {
        resetIndexes.add(node.index());
      }
    }
    if (replacedIngestor != null) {
      edits.put(replacedIngestor.index(), replacedIngestor);
      if (!features.contains(Feature.REPARTITIONING)
          || !ChangeSpec.editsPartitions(getGraph(), replacedIngestor)
          || random.nextInt(5) == 0) {
        replacedIndexes.add(replacedIngestor.index());
      }
    }
    return new ChangeSpec(
        getGraph(),
        edits,
        replacedIndexes,
        resetIndexes,
        !editsState || random.nextInt(4) > 0,
        features.contains(Feature.REDIRECTING_CHANGES) && random.nextBoolean(),
        features.contains(Feature.KEPT_WINDOWS) && random.nextInt(3) > 0);
  }

  /** Passes the refusal, or null, to {@code onDone}. */
  private void submitChange(ChangeSpec change, Consumer<ChangeView.Refusal> onDone) {
    if (change.edits().isEmpty()) {
      onDone.accept(null);
      return;
    }
    // An edit of an unknown revision could revive an ingestor, a window or a former name.
    boolean isSafeOnAnyRevision =
        !features.contains(Feature.RENAMES)
            && change.edits().values().stream()
                .allMatch(node ->
                    node != null
                        && (node.template() == Template.RELAY
                            || node.template() == Template.JUNCTION));
    submitUntilActive(
        new ChangeRequest(
            "change-" + nextRequestNumber++,
            "operator",
            "",
            isSafeOnAnyRevision ? null : (Long) (cluster.history.getGraphs().size() - 1L),
            null,
            false,
            change.toOperations(features.contains(Feature.SMALL_BACKLOGS))),
        change,
        cluster.simulation.getNowNanos(),
        onDone);
  }

  private void submitUntilActive(
      ChangeRequest request,
      ChangeSpec spec,
      long submitNanos,
      Consumer<ChangeView.Refusal> onDone) {
    cluster.call(
        member -> member.control().submitChange(request),
        view -> {
          if (view.state() == ChangeView.State.ACTIVE || view.state() == ChangeView.State.RETIRED) {
            recordChange(
                new RunHistory.Change(spec, view, submitNanos, cluster.simulation.getNowNanos()));
          } else if (view.state() != ChangeView.State.REFUSED) {
            submitUntilActive(request, spec, submitNanos, onDone);
            return;
          } else if (view.refusal().code() == ControlException.Code.INVALID
              && request.baseRevision() != null
              && spec.allowsStateReset()) {
            throw new AssertionError("P7: a valid change was refused: " + view.refusal() + spec);
          }
          onDone.accept(view.refusal());
        });
  }

  private void recordChange(RunHistory.Change change) {
    if (cluster.history.changes.put(change.view().revision(), change) != null) {
      throw new AssertionError("P6: two changes have revision=" + change.view().revision());
    }
    change.view().plan().diff().stream()
        .filter(diff ->
            diff.action() != PlanSummary.Action.EDIT
                || ChangeSpec.editsPartitions(
                    change.spec().base(),
                    change.spec().edits().get(NodeSpec.getIndex(diff.node()))))
        .flatMap(diff ->
            change.spec().edits().values().stream()
                .filter(node -> node != null && node.getNodeId().equals(diff.node())))
        .filter(NodeSpec::isIngestor)
        .forEach(sites::resume);
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
