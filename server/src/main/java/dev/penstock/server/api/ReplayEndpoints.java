package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.JobClient;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.core.Durations;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.NodeIds;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.inspection.DeadLetterReader;
import dev.penstock.server.repair.StatedSuffixes;
import dev.penstock.server.replay.DividedLetters;
import dev.penstock.server.replay.LetterPages;
import dev.penstock.server.replay.OriginalOutputs;
import dev.penstock.server.replay.Redelivery;
import dev.penstock.server.replay.Replay;
import dev.penstock.server.replay.ReplayContext;
import dev.penstock.server.replay.ReplayDecoders;
import dev.penstock.server.replay.ReplayDocuments;
import dev.penstock.server.replay.ReplayPlanner;
import dev.penstock.server.replay.UnmarkedParts;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.Futures;
import dev.penstock.server.response.HttpProblem;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Replays retained records and dead letters, and purges dead letters. */
final class ReplayEndpoints {
  private static final int MAX_BODY_BYTES = 1 << 20;

  private static final int MAX_TEXT_LENGTH = 64;
  private static final int THREAD_COUNT = 4;
  private static final long DEFAULT_RECORDS_PER_SECOND = 50_000;

  private final ClusterServices services;
  private final NodeCalls nodeCalls;
  private final DeadLetterReader letters;
  private final ReplayDecoders decoders;
  private final EvaluationPool pool = new EvaluationPool("replay", THREAD_COUNT);

  ReplayEndpoints(ClusterServices services) {
    this.services = services;
    nodeCalls = new NodeCalls(services.control());
    letters = new DeadLetterReader(services.control(), services.inspector());
    decoders = new ReplayDecoders(services.connectors(), letters);
  }

  List<Endpoint> getEndpoints() {
    return List.of(
        Endpoint.post("/v1/replays", Permission.CHANGE, this::startReplay),
        Endpoint.get("/v1/replays", Permission.READ, this::listReplays),
        Endpoint.get(
            "/v1/replays/{id}",
            Permission.READ,
            call -> call.sendJson(renderReplay(call, getReplay(call)))),
        Endpoint.post(
            "/v1/replays/{id}/cancel", Permission.CHANGE, call -> switchReplay(call, false)),
        Endpoint.post(
            "/v1/replays/{id}/resume", Permission.CHANGE, call -> switchReplay(call, true)),
        Endpoint.post("/v1/nodes/{id}/replay", Permission.CHANGE, this::replayRecords),
        Endpoint.post("/v1/nodes/{id}/dead-letters/replay", Permission.CHANGE, this::replayLetters),
        Endpoint.post("/v1/nodes/{id}/dead-letters/purge", Permission.CHANGE, this::purgeLetters));
  }

  private void replayRecords(Call call) throws IOException {
    call.allowParameters("dryRun");
    boolean dryRun = call.getFlag("dryRun");
    NodeFlows flows = nodeCalls.getEmitterFlows(call);
    RequestObject body =
        call.readBody(
            MAX_BODY_BYTES,
            "id",
            "revision",
            "fromRevision",
            "fromTime",
            "beforeRevision",
            "allowPartial",
            "recordsPerSecond",
            "idSuffix",
            "inputSuffixes",
            "next");
    ReplayRequest request = readRequest(call, body, flows, DEFAULT_RECORDS_PER_SECOND);
    ReplayContext context = new ReplayContext(services, flows, request, Duration.ZERO);
    context.requireReplayable();
    String next = body.has("next") ? body.getString("next", MAX_BODY_BYTES) : null;
    call.sendJson(
        awaitResult(
            pool.submit(() -> {
              Replay replay = new Replay(context, new Redelivery(context), next);
              if (!dryRun) {
                nodeCalls.auditAction(call, body, describeReplay(request));
                if (next == null) {
                  OriginalOutputs.waitDuringRequest(context);
                }
                replay.runStep();
              }
              return replay.renderProgress();
            })));
  }

  private void startReplay(Call call) throws IOException {
    call.allowParameters("dryRun");
    boolean dryRun = call.getFlag("dryRun");
    RequestObject body =
        call.readBody(
            MAX_BODY_BYTES,
            "id",
            "node",
            "revision",
            "fromRevision",
            "fromTime",
            "beforeRevision",
            "allowPartial",
            "recordsPerSecond",
            "idSuffix",
            "inputSuffixes",
            "rebuildState",
            "warmUp",
            "installState");
    String nodeId =
        NodeCalls.checkNodeId(call, body.getString("node", CommandRequest.MAX_ID_LENGTH));
    String id =
        body.has("id")
            ? body.getString("id", CommandRequest.MAX_ID_LENGTH)
            : UUID.randomUUID().toString();
    if (!id.matches("[^\\p{Cc}/]+")) {
      throw body.createProblem("id", "a non-empty string without '/' or control characters");
    }
    NodeFlows flows = nodeCalls.getEmitterFlows(nodeId);
    ReplayRequest request = readRequest(call, body, flows, ReplayRequest.UNLIMITED);
    JobClient jobs = services.control().getJobs();
    ReplayJob replay = dryRun ? null : Futures.awaitIfFound(jobs.getReplay(id)).orElse(null);
    if (replay == null) {
      replay =
          awaitResult(
              pool.submit(() ->
                  ReplayPlanner.planReplay(
                      id,
                      call.token().name(),
                      new ReplayContext(services, flows, request, Duration.ZERO))));
      if (!dryRun) {
        nodeCalls.auditAction(call, body, describeReplay(request));
        replay = awaitResult(jobs.startReplay(replay));
      }
    }
    if (!replay.request().withRevision(request.revision()).equals(request)) {
      throw new HttpProblem(409, "The id was used for another replay: id=" + id);
    }
    call.sendJson(renderReplay(call, replay));
  }

  private void listReplays(Call call) {
    call.allowParameters("node");
    String nodeId = call.context().queryParam("node");
    ObjectNode document = Documents.createObject();
    ArrayNode replays = document.putArray("replays");
    awaitResult(services.control().getJobs().listReplays()).stream()
        .filter(replay -> nodeId == null || nodeId.equals(replay.request().nodeId()))
        .forEach(replay -> replays.add(renderReplay(call, replay)));
    call.sendJson(document);
  }

  private void switchReplay(Call call, boolean isRunning) throws IOException {
    RequestObject body = call.readOptionalBody(MAX_BODY_BYTES);
    ReplayJob replay = getReplay(call);
    var _ = NodeCalls.checkNodeId(call, replay.request().nodeId());
    String requestId = new CommandRequest(services.control(), call, body).getIdentity();
    call.sendJson(
        renderReplay(
            call,
            awaitResult(
                services
                    .control()
                    .getJobs()
                    .setReplayRunning(requestId, call.token().name(), replay.id(), isRunning))));
  }

  private ReplayJob getReplay(Call call) {
    return awaitResult(services.control().getJobs().getReplay(call.context().pathParam("id")));
  }

  private static ObjectNode renderReplay(Call call, ReplayJob replay) {
    return ReplayDocuments.renderReplay(
        replay, call.isInScope(NodeIds.getPipeline(replay.request().nodeId())));
  }

  private static String describeReplay(ReplayRequest request) {
    return "replay "
        + request.nodeId()
        + (request.fromNanos() != 0
            ? " from " + Instant.ofEpochSecond(0, request.fromNanos())
            : " from revision " + request.fromRevision())
        + (request.beforeRevision() != Long.MAX_VALUE
            ? " and before revision " + request.beforeRevision()
            : "")
        + (request.installState() ? ", and install the rebuilt state" : "");
  }

  private ReplayRequest readRequest(
      Call call, RequestObject body, NodeFlows flows, long defaultRecordsPerSecond) {
    if (body.has("fromRevision") == body.has("fromTime")) {
      throw new HttpProblem(
          400, "Expected exactly one of the properties 'fromRevision' and 'fromTime'");
    }
    long recordsPerSecond =
        body.has("recordsPerSecond")
            ? body.getNumber("recordsPerSecond", Integer.MAX_VALUE)
            : defaultRecordsPerSecond;
    if (recordsPerSecond == 0) {
      throw body.createProblem("recordsPerSecond", "at least 1");
    }
    if (!body.getFlag("rebuildState") && (body.has("warmUp") || body.getFlag("installState"))) {
      throw body.createProblem(
          "rebuildState", "true (--rebuild-state) with 'warmUp' or 'installState'");
    }
    if (body.getFlag("installState") && body.has("beforeRevision")) {
      throw body.createProblem(
          "beforeRevision", "none with 'installState', which replays up to the present");
    }
    return new ReplayRequest(
        flows.node().nodeId(),
        body.has("revision") ? body.getNumber("revision", flows.revision()) : flows.revision(),
        body.has("fromRevision") ? body.getNumber("fromRevision", flows.revision()) : 0,
        body.has("fromTime") ? readEpochNanos(body, "fromTime") : 0,
        body.has("beforeRevision")
            ? body.getNumber("beforeRevision", flows.revision())
            : Long.MAX_VALUE,
        body.getFlag("allowPartial"),
        recordsPerSecond,
        body.findIdSuffix(),
        SuffixProperties.readSuffixes(body, services.control()).suffixesByInput(),
        body.getFlag("rebuildState"),
        body.has("warmUp")
            ? Durations.parseNanos(body.getString("warmUp", MAX_TEXT_LENGTH))
                .orElseThrow(() -> body.createProblem("warmUp", "a duration, such as 1d"))
            : ReplayRequest.UNLIMITED,
        body.getFlag("installState"),
        call.token().scopes());
  }

  private static long readEpochNanos(RequestObject body, String name) {
    try {
      Instant time = OffsetDateTime.parse(body.getString(name, MAX_TEXT_LENGTH)).toInstant();
      return Duration.between(Instant.EPOCH, time).toNanos();
    } catch (DateTimeParseException | ArithmeticException _) {
      throw body.createProblem(name, "an RFC 3339 time, such as 2027-01-07T09:30:00Z");
    }
  }

  private void replayLetters(Call call) throws IOException {
    String nodeId = NodeCalls.getNodeId(call);
    RequestObject body = call.readBody(MAX_BODY_BYTES, "id", "after", "idSuffix", "inputSuffixes");
    StatedSuffixes suffixes = SuffixProperties.readSuffixes(body, services.control());
    long offset = readOffset(body, "after", 0);
    call.sendJson(
        awaitResult(
            pool.submit(() -> {
              Inspector.DeadLetterPage page =
                  UnmarkedParts.readPage(next -> letters.readPage(nodeId, next), offset);
              if (page.records().isEmpty() && offset == 0) {
                Redelivery.requireRunning(nodeCalls.getNodeFlows(call));
              }
              Redelivery redelivery = new Redelivery(services);
              AtomicBoolean isAudited = new AtomicBoolean();
              Runnable delivery =
                  () -> {
                    if (!isAudited.getAndSet(true)) {
                      nodeCalls.auditAction(call, body, "replay the dead letters of " + nodeId);
                    }
                    redelivery.deliverOutputs();
                  };
              ReplayDecoders.Page pageDecoders = decoders.openPage(nodeId, offset, page);
              List<RecordFailure> joined =
                  new DividedLetters(next -> letters.readPage(nodeId, next), offset, page)
                      .joinLetters(nodeId, redelivery);
              LetterPages.evaluateLetters(
                  services,
                  id -> call.requireScope(NodeIds.getPipeline(id)),
                  nodeId,
                  joined,
                  suffixes,
                  pageDecoders,
                  redelivery,
                  delivery);
              delivery.run();
              decoders.finishPage(pageDecoders);
              return redelivery.renderCounts().put("next", Long.toString(page.nextOffset()));
            })));
  }

  /** Needs no node, because dead letters outlive it. */
  private void purgeLetters(Call call) throws IOException {
    String nodeId = NodeCalls.getNodeId(call);
    String server = letters.locateLetters(nodeId);
    RequestObject body = call.readBody(MAX_BODY_BYTES, "id", "before");
    if (body.has("before")) {
      // The range is fixed, so a repetition deletes nothing more.
      long endOffset = readOffset(body, "before", 0);
      nodeCalls.auditAction(
          call, body, "purge the dead letters of " + nodeId + " before " + endOffset);
      awaitResult(services.inspector().purgeDeadLetters(server, nodeId, endOffset));
    } else {
      purgeAllLetters(call, body, server, nodeId);
    }
    call.sendJson(Documents.createObject().put("committed", true));
  }

  /**
   * Reads the end before it asks whether another attempt has finished, so that no attempt deletes a
   * letter that was written after the first answer.
   */
  private void purgeAllLetters(Call call, RequestObject body, String server, String nodeId) {
    Long endOffset =
        awaitResult(services.inspector().readDeadLetters(server, nodeId, Long.MAX_VALUE))
            .endOffset();
    CommandRequest request = new CommandRequest(services.control(), call, body);
    if (request.isCommitted()) {
      return;
    }
    nodeCalls.auditAction(call, body, "purge the dead letters of " + nodeId);
    awaitResult(
        services
            .inspector()
            .purgeDeadLetters(
                server, nodeId, Objects.requireNonNullElse(endOffset, Long.MAX_VALUE)));
    if (body.has("id")) {
      request.commitCommand(
          () -> new AdminCommand.RecordAction("finish deleting the dead letters of " + nodeId));
    }
  }

  private static long readOffset(RequestObject body, String name, long defaultOffset) {
    return body.has(name)
        ? Long.parseLong(
            body.getValue(
                    name,
                    value -> value.stringValue("").matches("\\d{1,18}"),
                    "the 'next' of a page of dead letters")
                .stringValue())
        : defaultOffset;
  }
}
