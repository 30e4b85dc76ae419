package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.graph.PlanSummary;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Finds the ingestors that have records in a replay's range and that the current revision does not
 * read: those that were deleted, renamed, replaced or disconnected, unless the flows have their
 * layouts. It reads the changes from the newest to the start of the range. Blocks; confined to one
 * thread.
 */
final class ReplayHistory {
  private static final int PAGE_SIZE = 100;

  /** How much earlier than {@code fromTime} a change must be active to end the search. */
  private static final long MAX_ACTIVATION_NANOS = TimeUnit.HOURS.toNanos(1);

  /** An ingestor that stopped reaching the emitter at {@code revision}. */
  private static final class Departure {
    final String ingestorId;
    final long revision;
    final String cause;

    /** The earliest revision in or after the range that its records can have. */
    long firstRevision = Long.MAX_VALUE;

    Departure(String ingestorId, long revision, String cause) {
      this.ingestorId = ingestorId;
      this.revision = revision;
      this.cause = cause;
    }
  }

  private final ControlClient control;
  private final NodeFlows flows;
  private final ReplayRequest request;

  /** The emitter and everything upstream of it, also under their former ids. */
  private final Set<String> nodeIds = new HashSet<>();

  /** The names that denote a current input at the revision being read. */
  private final Set<String> currentIngestorIds = new HashSet<>();

  /** The departed ingestors that exist at the revision being read, by name. */
  private final Map<String, Departure> departuresById = new TreeMap<>();

  private final List<Departure> departures = new ArrayList<>();

  ReplayHistory(ControlClient control, NodeFlows flows, ReplayRequest request) {
    this.control = control;
    this.flows = flows;
    this.request = request;
    nodeIds.add(flows.node().nodeId());
    for (FlowGraph flow : flows.flows()) {
      currentIngestorIds.add(flow.getIngestor().nodeId());
      flow.nodes().forEach(node -> nodeIds.add(node.nodeId()));
    }
  }

  /** Returns one sentence for each part of the range that the replay cannot deliver. */
  List<String> findGaps() {
    List<String> gaps = new ArrayList<>();
    long expiredRevision = readChanges();
    if (expiredRevision > 0) {
      gaps.add(
          "The history no longer holds revision %d, so an ingestor that was removed then may have records in the range"
              .formatted(expiredRevision));
    }
    if (request.fromNanos() > 0) {
      // An ingestor that existed at fromTime has had the revision of an earlier change since.
      departuresById.values().forEach(departure -> departure.firstRevision = 0);
    }
    for (Departure departure : departures) {
      if (departure.firstRevision < request.beforeRevision()) {
        gaps.add(
            "Revision %d %s the ingestor %s, so the records that it had accepted cannot be replayed"
                .formatted(departure.revision, departure.cause, departure.ingestorId));
      }
    }
    return gaps;
  }

  /** Returns the newest revision that the range needs and the history lacks, or 0. */
  private long readChanges() {
    long revision = flows.revision();
    while (revision >= Math.max(1, request.fromRevision())) {
      List<ChangeView> page = awaitResult(control.getHistory(revision + 1, PAGE_SIZE));
      if (page.isEmpty()) {
        return revision;
      }
      for (ChangeView change : page) {
        if (change.revision() < request.fromRevision()) {
          return 0;
        }
        // Changes are not activated in their order, so an earlier one may still be in the range.
        if (change.activeNanos() == 0 || change.activeNanos() >= request.fromNanos()) {
          readChange(change.revision(), Objects.requireNonNull(change.plan()));
        } else if (change.activeNanos() < request.fromNanos() - MAX_ACTIVATION_NANOS) {
          return 0;
        }
        revision = change.revision() - 1;
      }
    }
    return 0;
  }

  /** Returns whether the replay reads the ingestor that {@code revision} has deleted. */
  private boolean isRetained(String ingestorId, long revision) {
    return flows.flows().stream()
        .flatMap(flow -> flow.layouts().stream())
        .anyMatch(
            layout -> layout.endRevision() == revision && ingestorId.equals(layout.formerId()));
  }

  private void readChange(long revision, PlanSummary plan) {
    plan.renames()
        .forEach((newId, oldId) -> {
          if (nodeIds.contains(newId)) {
            nodeIds.add(oldId);
          }
        });
    Set<String> ingestorIds = new HashSet<>();
    for (PlanSummary.Gate gate : plan.gates()) {
      if (nodeIds.contains(gate.node())) {
        ingestorIds.addAll(gate.ingestors());
      }
      for (String ingestorId : gate.ingestors()) {
        Departure departure = departuresById.get(ingestorId);
        if (departure != null) {
          departure.firstRevision = revision;
        }
      }
    }
    Map<String, PlanSummary.Action> actions = new TreeMap<>();
    plan.diff().forEach(diff -> actions.put(diff.node(), diff.action()));
    actions.forEach((nodeId, action) -> {
      if (action != PlanSummary.Action.EDIT) {
        currentIngestorIds.remove(nodeId);
        departuresById.remove(nodeId);
      }
    });
    for (String ingestorId : ingestorIds) {
      PlanSummary.Action action = actions.getOrDefault(ingestorId, PlanSummary.Action.EDIT);
      if (isRetained(ingestorId, revision)) {
        currentIngestorIds.add(ingestorId);
      } else if (action != PlanSummary.Action.ADD
          && !currentIngestorIds.contains(ingestorId)
          && !departuresById.containsKey(ingestorId)) {
        String cause =
            switch (action) {
              case REPLACE -> "replaced";
              case REMOVE -> "removed";
              default -> "disconnected";
            };
        Departure departure = new Departure(ingestorId, revision, cause);
        departuresById.put(ingestorId, departure);
        departures.add(departure);
      }
    }
  }
}
