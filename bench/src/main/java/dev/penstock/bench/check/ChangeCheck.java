package dev.penstock.bench.check;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.Digest;
import dev.penstock.bench.history.History;
import dev.penstock.bench.history.Promise;
import dev.penstock.bench.history.SinkHistory;
import dev.penstock.bench.history.SourceHistory;
import dev.penstock.bench.history.Violations;
import dev.penstock.bench.reference.AffectedFlows;
import dev.penstock.bench.reference.GraphHistory;
import dev.penstock.bench.reference.Readings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Checks the outcomes, scopes and effects of changes: P2, P6, P7 and P10. */
final class ChangeCheck {
  static final long MAX_ACTIVATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ControlHistory control;
  private final Violations violations;
  private final GraphHistory graphs = new GraphHistory();
  private final Map<String, List<SourceHistory.RevisionUse>> usesByIngestor;
  private final Map<CommittedChange.SinkFlow, List<Digest>> deliveriesByFlow;
  private final long sourceErrorNanos;
  private final long sinkErrorNanos;

  ChangeCheck(History history, ControlHistory control, Violations violations) {
    this.control = control;
    this.violations = violations;
    usesByIngestor =
        history.sources().stream()
            .flatMap(source -> source.revisions().stream())
            .collect(Collectors.groupingBy(SourceHistory.RevisionUse::ingestor));
    deliveriesByFlow =
        history.sinks().stream()
            .flatMap(sink -> sink.delivered().stream())
            .collect(
                Collectors.groupingBy(digest ->
                    new CommittedChange.SinkFlow(
                        digest.key().ingestor(), digest.key().destination())));
    sourceErrorNanos =
        history.sources().stream().mapToLong(SourceHistory::clockErrorNanos).max().orElse(0);
    sinkErrorNanos =
        history.sinks().stream().mapToLong(SinkHistory::clockErrorNanos).max().orElse(0);
  }

  /** Returns the committed changes in revision order. */
  List<CommittedChange> checkChanges() {
    TreeMap<Long, ControlHistory.Change> changesByRevision = new TreeMap<>();
    for (ControlHistory.Change change : control.changes()) {
      checkOutcome(change);
      if (!change.revisions().isEmpty()) {
        ControlHistory.Change other =
            changesByRevision.putIfAbsent(change.revisions().getFirst(), change);
        if (other != null) {
          reportChange(Promise.P6, "Shares its revision with " + other.id(), change);
        }
      }
    }
    List<CommittedChange> committed = new ArrayList<>();
    long latestSubmitNanos = Long.MIN_VALUE;
    for (ControlHistory.Change request : changesByRevision.values()) {
      if (request.finishNanos() < latestSubmitNanos) {
        reportChange(
            Promise.P6, "A change submitted after it finished has a lower revision", request);
      }
      latestSubmitNanos = Math.max(latestSubmitNanos, request.submitNanos());
      CommittedChange change = CommittedChange.applyChange(graphs, request);
      checkScope(change);
      checkBinding(change);
      committed.add(change);
    }
    checkFinalGraph();
    return committed;
  }

  private void checkOutcome(ControlHistory.Change change) {
    if (change.revisions().stream().distinct().count() > 1) {
      reportChange(Promise.P6, "One id committed more than once", change);
    }
    if (!change.valid() && !change.revisions().isEmpty()) {
      reportChange(Promise.P6, "An invalid change was committed", change);
    }
    switch (change.outcome()) {
      case COMMITTED ->
          reportChange(Promise.P6, "A committed change did not become active", change);
      case UNKNOWN -> reportChange(Promise.P7, "A change had no outcome", change);
      case REFUSED -> {
        if (change.valid()) {
          reportChange(Promise.P7, "A valid change was refused", change);
        }
      }
      case ACTIVE -> {
        long durationNanos = change.finishNanos() - change.submitNanos();
        // The change that creates the graph precedes the load, and meets servers that are starting.
        if (durationNanos > MAX_ACTIVATION_NANOS && change.submitNanos() >= control.startNanos()) {
          violations.addTimingViolation(
              Promise.P7,
              "Active after %.1f s: %s".formatted(durationNanos / 1e9, describeChange(change)));
        }
      }
    }
  }

  private void checkScope(CommittedChange change) {
    ControlHistory.Change request = change.request();
    reportFlows(request, "holds unaffected flows", request.scope(), change.flows().permitted());
    reportFlows(request, "omits affected flows", change.flows().required(), request.scope());
    if (request.plannedScope() != null) {
      reportFlows(request, "grew after the plan", request.scope(), request.plannedScope());
    }
  }

  private void reportFlows(
      ControlHistory.Change change,
      String cause,
      Collection<AffectedFlows.Flow> subset,
      Collection<AffectedFlows.Flow> superset) {
    Set<AffectedFlows.Flow> members = new HashSet<>(superset);
    List<AffectedFlows.Flow> others =
        subset.stream().filter(flow -> !members.contains(flow)).limit(3).toList();
    if (!others.isEmpty()) {
      reportChange(Promise.P10, "The scope " + cause + " " + others, change);
    }
  }

  /** No ingestor of a change may assign an earlier revision once the change has been observed. */
  private void checkBinding(CommittedChange change) {
    ControlHistory.Change request = change.request();
    long firstSeenNanos =
        change.affectedSinks().stream()
            .flatMap(flow -> deliveriesByFlow.getOrDefault(flow, List.of()).stream())
            .filter(digest -> digest.key().revision() >= change.revision())
            .mapToLong(Digest::firstNanos)
            .min()
            .orElse(Long.MAX_VALUE);
    List<SourceHistory.RevisionUse> earlierUses =
        change.flows().required().stream()
            .map(AffectedFlows.Flow::ingestor)
            .distinct()
            .flatMap(ingestor -> usesByIngestor.getOrDefault(ingestor, List.of()).stream())
            .filter(use -> use.revision() < change.revision())
            .toList();
    for (SourceHistory.RevisionUse use : earlierUses) {
      long sendNanos = use.lastSendNanos() - sourceErrorNanos;
      if (request.outcome() == ControlHistory.Outcome.ACTIVE && sendNanos > request.finishNanos()) {
        reportUse(Promise.P2, use, sendNanos - request.finishNanos(), "it was active", request);
      } else if (sendNanos - sinkErrorNanos > firstSeenNanos) {
        reportUse(Promise.P6, use, sendNanos - firstSeenNanos, "a sink saw it", request);
      }
    }
  }

  private void reportUse(
      Promise promise,
      SourceHistory.RevisionUse use,
      long delayNanos,
      String event,
      ControlHistory.Change change) {
    reportChange(
        promise,
        "A record (ingestor=%s, %s, revision=%d) lacks the change but was sent %.1f ms after %s"
            .formatted(
                use.ingestor(),
                Readings.describeRecord(use.record()),
                use.revision(),
                delayNanos / 1e6,
                event),
        change);
  }

  private void checkFinalGraph() {
    Map<String, JsonNode> actual = control.finalGraph();
    if (actual == null) {
      violations.addViolation(Promise.P7, "The cluster did not return its graph after the run");
      return;
    }
    Map<String, JsonNode> expected = graphs.listDefinitions(graphs.getLastRevision());
    Set<String> nodes = new TreeSet<>();
    control
        .changes()
        .forEach(change -> change.operations().forEach(operation -> nodes.add(operation.node())));
    for (String node : nodes) {
      if (!Objects.equals(expected.get(node), actual.get(node))) {
        violations.addViolation(
            Promise.P6,
            "The final graph differs from the committed changes: node=%s, expected=%s, actual=%s"
                .formatted(node, expected.get(node), actual.get(node)));
      }
    }
  }

  private void reportChange(Promise promise, String cause, ControlHistory.Change change) {
    violations.addViolation(promise, cause + ": " + describeChange(change));
  }

  private String describeChange(ControlHistory.Change change) {
    return "id=%s, kind=%s, revisions=%s, submitted=%.1fs%s"
        .formatted(
            change.id(),
            change.kind(),
            change.revisions(),
            (change.submitNanos() - control.startNanos()) / 1e9,
            change.detail().isEmpty() ? "" : ", detail=" + change.detail());
  }
}
