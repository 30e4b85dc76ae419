package dev.penstock.bench.load;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.reference.AffectedFlows;
import dev.penstock.bench.reference.Operation;
import dev.penstock.bench.workload.ChangeGenerator;
import dev.penstock.bench.workload.Workload;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Submits changes, records their outcomes, and publishes the committed ones in revision order. */
final class ChangeRunner {
  private static final String PATH = "/v1/changes";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final long OUTCOME_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final int MAX_CREATE_OPERATION_COUNT = 1000;

  /** One in this many changes is submitted again after it is active, to test idempotence. */
  private static final int RESUBMIT_PERIOD = 5;

  private final ControlApi api;
  private final RunClock clock;
  private final CoordinatorServer server;
  private final String idPrefix = "bench-" + UUID.randomUUID().toString().substring(0, 8) + "-";
  private final List<ControlHistory.Change> changes = new ArrayList<>();
  private final TreeSet<Long> inFlight = new TreeSet<>();

  /**
   * Committed changes by revision, each with the count of submissions when its outcome was known.
   */
  private final TreeMap<Long, Map.Entry<Long, Coordination.Revision>> unpublished = new TreeMap<>();

  private long submissionCount;
  private long publishedRevision = -1;

  ChangeRunner(ControlApi api, RunClock clock, CoordinatorServer server) {
    this.api = api;
    this.clock = clock;
    this.server = server;
  }

  synchronized List<ControlHistory.Change> listChanges() {
    return List.copyOf(changes);
  }

  /** Commits {@code operations} in order, in as many changes as their number needs. */
  void applyOperations(String kind, List<Operation> operations)
      throws IOException, InterruptedException {
    for (int start = 0; start < operations.size(); start += MAX_CREATE_OPERATION_COUNT) {
      List<Operation> part =
          operations.subList(
              start, Math.min(operations.size(), start + MAX_CREATE_OPERATION_COUNT));
      ControlHistory.Change change = runChange(kind, List.copyOf(part), true, false);
      if (change.outcome() != ControlHistory.Outcome.ACTIVE) {
        throw new IOException(
            "Cannot %s the graph: outcome=%s, detail=%s"
                .formatted(kind, change.outcome(), change.detail()));
      }
    }
  }

  /** Submits the workload's changes at even intervals, without waiting for earlier ones. */
  void runSchedule(Workload workload, ChangeGenerator generator, long startNanos)
      throws InterruptedException {
    Workload.Changes schedule = workload.changes();
    long firstNanos = startNanos + workload.toElapsedNanos(schedule.at());
    // The last change's window must end before the load does.
    long spanNanos =
        Math.max(
            0,
            startNanos
                + workload.getTotalNanos()
                - TimeUnit.MILLISECONDS.toNanos(500)
                - firstNanos);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < schedule.count(); i++) {
        clock.sleepUntil(firstNanos + spanNanos / schedule.count() * i);
        ChangeGenerator.Proposal proposal =
            waitForProposal(generator, schedule.kinds().get(i % schedule.kinds().size()));
        executor.execute(() -> runProposal(generator, proposal));
      }
    }
  }

  private static ChangeGenerator.Proposal waitForProposal(
      ChangeGenerator generator, Workload.ChangeKind kind) throws InterruptedException {
    while (true) {
      ChangeGenerator.Proposal proposal = generator.proposeChange(kind);
      if (proposal != null) {
        return proposal;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void runProposal(ChangeGenerator generator, ChangeGenerator.Proposal proposal) {
    try {
      String kind = proposal.getKind().name().toLowerCase(Locale.ROOT);
      boolean isValid = proposal.getKind() != Workload.ChangeKind.INVALID;
      ControlHistory.Change change = runChange(kind, proposal.listOperations(), isValid, isValid);
      generator.finishChange(proposal, !change.revisions().isEmpty());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private ControlHistory.Change runChange(
      String kind, List<Operation> operations, boolean isValid, boolean planFirst)
      throws InterruptedException {
    long number = beginSubmission();
    Submission submission = new Submission(idPrefix + number, operations);
    try {
      submission.submit(planFirst);
      if (submission.outcome == ControlHistory.Outcome.ACTIVE
          && planFirst
          && number % RESUBMIT_PERIOD == 0) {
        submission.readResponse(api.sendRequest("POST", PATH, submission.encodeRequest()));
      }
    } catch (IOException e) {
      submission.detail = String.valueOf(e.getMessage());
    }
    var change =
        new ControlHistory.Change(
            submission.id,
            kind,
            operations,
            isValid,
            submission.outcome,
            submission.revisions,
            submission.submitNanos,
            submission.finishNanos == 0 ? clock.getNanos() : submission.finishNanos,
            submission.plannedScope,
            submission.scope,
            submission.detail);
    finishSubmission(number, change);
    return change;
  }

  private synchronized long beginSubmission() {
    inFlight.add(submissionCount);
    return submissionCount++;
  }

  /** Publishes a revision once no change that may have a lower one is in flight. */
  private synchronized void finishSubmission(long number, ControlHistory.Change change) {
    changes.add(change);
    inFlight.remove(number);
    if (!change.revisions().isEmpty()) {
      long revision = change.revisions().getFirst();
      unpublished.put(
          revision,
          Map.entry(submissionCount, new Coordination.Revision(revision, change.operations())));
    }
    while (!unpublished.isEmpty()
        && (unpublished.firstKey() == publishedRevision + 1
            || inFlight.headSet(unpublished.firstEntry().getValue().getKey()).isEmpty())) {
      publishedRevision = unpublished.firstKey();
      server.publishRevision(unpublished.pollFirstEntry().getValue().getValue());
    }
  }

  private static List<AffectedFlows.Flow> parseScope(JsonNode change) {
    List<AffectedFlows.Flow> flows = new ArrayList<>();
    for (JsonNode gate : change.path("scope").path("gates")) {
      gate.path("ingestors")
          .forEach(ingestor ->
              flows.add(new AffectedFlows.Flow(ingestor.asString(), gate.path("node").asString())));
    }
    return flows;
  }

  /** Returns whether {@code dryRun} succeeded with a diff or scope other than {@code plan}'s. */
  static boolean isPlanStale(JsonNode plan, ClusterAccess.Response dryRun) {
    return dryRun.status() == 200
        && !(dryRun.body().path("diff").equals(plan.path("diff"))
            && dryRun.body().path("scope").equals(plan.path("scope")));
  }

  /** Returns the state of the change in {@code response}, or {@code previous} if it has none. */
  static ControlHistory.Outcome parseOutcome(
      ClusterAccess.Response response, ControlHistory.Outcome previous) {
    return switch (response.status() / 100 == 4
        ? "refused"
        : response.body().path("state").asString("")) {
      case "active", "retired" -> ControlHistory.Outcome.ACTIVE;
      case "committed" -> ControlHistory.Outcome.COMMITTED;
      case "refused" -> ControlHistory.Outcome.REFUSED;
      default -> previous;
    };
  }

  /** The requests of one change. */
  private final class Submission {
    String id;
    final ObjectNode request;
    final List<Long> revisions = new ArrayList<>();
    ControlHistory.Outcome outcome = ControlHistory.Outcome.UNKNOWN;
    @Nullable JsonNode plan;
    @Nullable List<AffectedFlows.Flow> plannedScope;
    List<AffectedFlows.Flow> scope = List.of();
    String detail = "";
    long submitNanos = clock.getNanos();
    long finishNanos;

    Submission(String id, List<Operation> operations) {
      this.id = id;
      request = JsonNodeFactory.instance.objectNode().put("id", id);
      // The sinks are separate systems, so a moved emitter leaves its backlog with the old one.
      request.put("redirectBacklog", false);
      // The reference evaluator also keeps state for each junction.
      request.put("allowKeyMoves", true);
      ArrayNode items = request.putArray("operations");
      for (Operation operation : operations) {
        ObjectNode item =
            items
                .addObject()
                .put("op", operation.definition() == null ? "delete" : "put")
                .put("node", operation.node());
        if (operation.definition() != null) {
          item.set("definition", operation.definition());
        }
      }
    }

    byte[] encodeRequest() {
      return request.toString().getBytes(StandardCharsets.UTF_8);
    }

    void submit(boolean planFirst) throws IOException, InterruptedException {
      if (planFirst) {
        planChange();
      }
      submitNanos = clock.getNanos();
      readResponse(api.sendRequest("POST", PATH, encodeRequest()));
      while (detail.startsWith("409")
          && clock.getNanos() - submitNanos < OUTCOME_TIMEOUT_NANOS
          && replanIfStale()) {
        readResponse(api.sendRequest("POST", PATH, encodeRequest()));
      }
      while (outcome != ControlHistory.Outcome.ACTIVE
          && outcome != ControlHistory.Outcome.REFUSED
          && clock.getNanos() - submitNanos < OUTCOME_TIMEOUT_NANOS) {
        Thread.sleep(POLL_INTERVAL);
        readResponse(api.sendRequest("POST", PATH, encodeRequest()));
      }
      finishNanos = clock.getNanos();
    }

    void planChange() throws IOException {
      ClusterAccess.Response response = requestPlan(id);
      if (response.status() == 200) {
        adoptPlan(response.body());
      }
    }

    /**
     * Adopts a new plan and id if a concurrent change has altered the diff or scope. Otherwise it
     * returns false, and the 409 counts as a refusal.
     */
    boolean replanIfStale() throws IOException, InterruptedException {
      JsonNode previous = plan;
      if (previous == null) {
        return false;
      }
      String nextId = id + "r"; // A refused id stays refused.
      ClusterAccess.Response response;
      do {
        Thread.sleep(POLL_INTERVAL);
        response = requestPlan(nextId);
      } while (response.status() == 503 && clock.getNanos() - submitNanos < OUTCOME_TIMEOUT_NANOS);
      if (!isPlanStale(previous, response)) {
        return false;
      }
      id = nextId;
      request.put("id", id);
      outcome = ControlHistory.Outcome.UNKNOWN;
      adoptPlan(response.body());
      return true;
    }

    ClusterAccess.Response requestPlan(String changeId) throws IOException {
      ObjectNode dryRun = request.deepCopy().put("id", changeId);
      dryRun.remove("planHash");
      return api.sendRequest(
          "POST", PATH + "?dryRun=true", dryRun.toString().getBytes(StandardCharsets.UTF_8));
    }

    void adoptPlan(JsonNode document) {
      plan = document;
      plannedScope = parseScope(document);
      request.set("planHash", document.path("planHash"));
    }

    void readResponse(ClusterAccess.Response response) {
      JsonNode body = response.body();
      detail =
          response.status() / 100 == 2
              ? ""
              : response.status() + " " + body.path("detail").asString("");
      outcome = parseOutcome(response, outcome);
      if (detail.isEmpty()
          && (outcome == ControlHistory.Outcome.ACTIVE
              || outcome == ControlHistory.Outcome.COMMITTED)) {
        long revision = body.path("revision").asLong();
        if (!revisions.contains(revision)) {
          revisions.add(revision);
        }
        scope = parseScope(body);
      }
    }
  }
}
