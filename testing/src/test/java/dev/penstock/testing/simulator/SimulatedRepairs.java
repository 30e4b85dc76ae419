package dev.penstock.testing.simulator;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.AdminCommand.RepairLimits;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.testing.simulator.RunHistory.Repair;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Pauses, resumes, redirects, discards and reprocesses, and records what has committed. */
final class SimulatedRepairs {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final EditGenerator generator;
  private final Set<Feature> features;
  private final Set<Integer> pausedIndexes = new HashSet<>();
  private final Map<Integer, NodeSpec> resumedNodes = new TreeMap<>();
  private int nextRequestNumber;

  SimulatedRepairs(SimulatedCluster cluster, EditGenerator generator, Set<Feature> features) {
    this.cluster = cluster;
    this.generator = generator;
    this.features = features;
    random = cluster.simulation.getRandom();
  }

  boolean hasPauses() {
    return !pausedIndexes.isEmpty();
  }

  /** Pauses an emitter or a junction, and resumes it up to 3 s after {@code onDone}. */
  void pauseNode(Runnable onDone) {
    int revision = getRevision();
    NodeSpec node = pickNode(revision, other -> other.isEmitter() || other.isJunction());
    if (node == null || !pausedIndexes.add(node.index())) {
      onDone.run();
      return;
    }
    runCommand(
        new AdminCommand.PauseEmitter(node.getNodeId(), true),
        isCommitted -> {
          long startNanos = cluster.simulation.getNowNanos();
          Duration duration = Duration.ofMillis(random.nextInt(3000));
          if (isCommitted) {
            cluster.history.pauses.add(
                new RunHistory.Pause(node, revision, startNanos, startNanos + duration.toNanos()));
          }
          cluster.simulation.schedule(duration, () -> resumeNode(node));
          onDone.run();
        });
  }

  void repeatResumes() {
    List.copyOf(resumedNodes.values()).forEach(this::resumeNode);
  }

  /** Repairs an emitter of a recent revision, which may have been moved or removed since. */
  void repairBacklog(Runnable onDone) {
    int revision = getRevision();
    NodeSpec emitter = pickEmitter(Math.max(1, revision - random.nextInt(4)));
    if (emitter == null) {
      onDone.run();
      return;
    }
    NodeSpec current = cluster.history.getGraphs().getLast().get(emitter.index());
    int destination =
        random.nextInt(5) == 0
            ? Repair.DISCARDED
            : current != null ? current.destination() : generator.pickDestination();
    boolean holdsEmitter = destination != Repair.DISCARDED && random.nextInt(3) != 0;
    retryWithSuffix(
        emitter,
        (idSuffix, onOutcome) -> {
          LongConsumer submit =
              holdId -> submitRepair(emitter, revision, destination, holdId, idSuffix, onOutcome);
          if (holdsEmitter) {
            holdEmitter(emitter, revision, destination, submit);
          } else {
            submit.accept(0);
          }
        },
        _ -> onDone.run());
  }

  /** Passes the id of a hold to {@code submit}, or 0 if the redirect needs {@code allowReorder}. */
  private void holdEmitter(NodeSpec emitter, int revision, int destination, LongConsumer submit) {
    callControl(
        cluster,
        control -> control.holdEmitter(emitter.getNodeId()),
        hold -> {
          if (hasLaterSegment(hold.flows(), revision, Integer.toString(destination))) {
            cluster.call(member -> member.control().releaseEmitter(hold), _ -> submit.accept(0));
          } else {
            submit.accept(hold.holdId());
          }
        },
        () -> submit.accept(0));
  }

  /**
   * Reprocesses the backlog of a current emitter, with {@code allowReorder}, and with {@code
   * allowMixedRevisions} only if it is refused without.
   */
  void reprocessBacklog(Runnable onDone) {
    NodeSpec emitter = pickEmitter(getRevision());
    if (emitter == null) {
      onDone.run();
      return;
    }
    callControl(
        cluster,
        control -> control.getNodeFlows(emitter.getNodeId()),
        flows ->
            submitReprocess(
                emitter,
                flows,
                false,
                isCommitted -> {
                  if (isCommitted) {
                    onDone.run();
                  } else {
                    submitReprocess(emitter, flows, true, _ -> onDone.run());
                  }
                }),
        onDone);
  }

  private void submitReprocess(
      NodeSpec emitter, NodeFlows flows, boolean mixesRevisions, Consumer<Boolean> onEnd) {
    long firstRevision =
        flows.segments().stream().mapToLong(NodeFlows.Segment::openRevision).min().orElse(0);
    RunHistory.Reprocess reprocess =
        new RunHistory.Reprocess(
            emitter.index(),
            firstRevision,
            flows.revision(),
            cluster.simulation.getNowNanos(),
            mixesRevisions);
    RepairLimits limits = new RepairLimits(flows.revision(), List.of());
    retryWithSuffix(
        emitter,
        (idSuffix, onOutcome) ->
            runCommand(
                new AdminCommand.ReprocessBacklog(
                    emitter.getNodeId(),
                    flows.revision(),
                    limits,
                    Map.of(),
                    mixesRevisions,
                    firstRevision,
                    true,
                    idSuffix,
                    Map.of()),
                onOutcome),
        isCommitted -> {
          if (isCommitted) {
            cluster.history.reprocesses.add(reprocess);
          }
          onEnd.accept(isCommitted);
        });
  }

  /**
   * Returns whether only the emitter's cursors, which the API reads, can show that a redirect keeps
   * the order.
   */
  private static boolean hasLaterSegment(NodeFlows flows, long beforeRevision, String destination) {
    return flows.segments().stream()
        .filter(moved ->
            moved.isClosedBy(beforeRevision)
                && !moved.discarded()
                && !destination.equals(moved.node().destination()))
        .anyMatch(moved ->
            flows.segments().stream()
                .anyMatch(later ->
                    destination.equals(later.node().destination())
                        && later.openRevision() >= moved.closeRevision()));
  }

  /** A {@code holdId} of 0 stands for {@code allowReorder}. */
  private void submitRepair(
      NodeSpec emitter,
      long revision,
      int destination,
      long holdId,
      String idSuffix,
      Consumer<Boolean> onOutcome) {
    AdminCommand command =
        destination == Repair.DISCARDED
            ? new AdminCommand.DiscardBacklog(emitter.getNodeId(), revision, Map.of())
            : new AdminCommand.RedirectBacklog(
                emitter.getNodeId(),
                revision,
                Integer.toString(destination),
                NodeSpec.formatSink(destination),
                RepairLimits.NONE.withHold(holdId),
                idSuffix);
    long submitNanos = cluster.simulation.getNowNanos();
    runCommand(
        command,
        isCommitted -> {
          if (isCommitted) {
            cluster.history.repairs.add(
                new Repair(
                    emitter.index(),
                    revision,
                    destination,
                    submitNanos,
                    cluster.simulation.getNowNanos(),
                    !features.contains(Feature.RENAMES),
                    holdId != 0,
                    false));
          }
          onOutcome.accept(isCommitted);
        });
  }

  /** Resumes the node under both of its names. */
  private void resumeNode(NodeSpec node) {
    pausedIndexes.add(node.index());
    resumedNodes.put(node.index(), node);
    runCommand(
        new AdminCommand.PauseEmitter(node.getNodeId(), false),
        _ ->
            runCommand(
                new AdminCommand.PauseEmitter(node.withOtherName().getNodeId(), false),
                _ -> pausedIndexes.remove(node.index())));
  }

  /** Submits the command without an id suffix, and with one if that is refused. */
  private static void retryWithSuffix(
      NodeSpec emitter, BiConsumer<String, Consumer<Boolean>> submit, Consumer<Boolean> onOutcome) {
    submit.accept(
        null,
        isCommitted -> {
          if (isCommitted) {
            onOutcome.accept(true);
          } else {
            submit.accept("/moved." + emitter.getNodeId(), onOutcome);
          }
        });
  }

  private void runCommand(AdminCommand command, Consumer<Boolean> onOutcome) {
    runCommand(cluster, "repair-" + nextRequestNumber++, command, onOutcome);
  }

  /**
   * Tells {@code onOutcome} whether the command has committed. As in the API, a refusal is
   * recorded, so that no other attempt commits.
   */
  static void runCommand(
      SimulatedCluster cluster,
      String requestId,
      AdminCommand command,
      Consumer<Boolean> onOutcome) {
    callControl(
        cluster,
        control -> control.runCommandOnce(requestId, "operator", command),
        _ -> onOutcome.accept(true),
        () ->
            callControl(
                cluster,
                control ->
                    control.runCommandOnce(
                        requestId, "operator", new AdminCommand.RecordRefusal("Refused")),
                // The answer is that of the first command with this id.
                _ -> onOutcome.accept(true),
                () -> onOutcome.accept(false)));
  }

  /** Repeats {@code request} until it succeeds or is refused. */
  private static <T> void callControl(
      SimulatedCluster cluster,
      Function<ControlClient, CompletableFuture<T>> request,
      Consumer<T> onSuccess,
      Runnable onRefusal) {
    cluster.call(
        member ->
            request
                .apply(member.control())
                .<Runnable>thenApply(result -> () -> onSuccess.accept(result))
                .exceptionally(failure -> {
                  if (failure.getCause() instanceof ControlException e && isRefusal(e)) {
                    return onRefusal;
                  }
                  throw new CompletionException(failure);
                }),
        Runnable::run);
  }

  /** A command whose hold has ended is unavailable, but no repetition with that hold can commit. */
  private static boolean isRefusal(ControlException e) {
    return e.getCode() != ControlException.Code.UNAVAILABLE
        || e.getMessage().contains("The emitter has resumed");
  }

  private int getRevision() {
    return cluster.history.getGraphs().size() - 1;
  }

  private NodeSpec pickEmitter(int revision) {
    return pickNode(revision, node -> node.template() == NodeSpec.Template.EMITTER);
  }

  /** Returns null if no node of {@code revision} matches. */
  private NodeSpec pickNode(int revision, Predicate<NodeSpec> filter) {
    List<NodeSpec> nodes =
        cluster.history.getGraphs().get(revision).values().stream().filter(filter).toList();
    return nodes.isEmpty() ? null : nodes.get(random.nextInt(nodes.size()));
  }
}
