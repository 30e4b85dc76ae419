package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.NodeIds;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.inspection.DeadLetterReader;
import dev.penstock.server.repair.StatedSuffixes;
import dev.penstock.server.replay.LetterPages;
import dev.penstock.server.replay.Redelivery;
import dev.penstock.server.replay.Replay;
import dev.penstock.server.replay.ReplayDecoders;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.HttpProblem;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;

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
    Replay.Request request = readRequest(body, flows.revision());
    NodeCalls.checkLimits(call, body, flows);
    Redelivery.requireRunning(flows);
    flows.flows().forEach(flow -> Redelivery.requireStateless(flow.nodes()));
    Redelivery.requireUnpaused(
        services.control(), flows.flows().stream().flatMap(flow -> flow.nodes().stream()));
    String next = body.has("next") ? body.getString("next", MAX_BODY_BYTES) : null;
    String action =
        "replay "
            + flows.node().nodeId()
            + (body.has("fromTime")
                ? " from " + Instant.ofEpochSecond(0, request.fromNanos())
                : " from revision " + request.fromRevision())
            + (body.has("beforeRevision")
                ? " and before revision " + request.beforeRevision()
                : "");
    call.sendJson(
        awaitResult(
            pool.submit(() -> {
              Replay replay = new Replay(services, flows, request);
              if (next == null) {
                replay.findRanges();
              } else {
                replay.restoreRanges(next);
              }
              if (!dryRun) {
                nodeCalls.auditAction(call, body, action);
                replay.runStep();
              }
              return replay.renderProgress();
            })));
  }

  private Replay.Request readRequest(RequestObject body, long currentRevision) {
    if (body.has("fromRevision") == body.has("fromTime")) {
      throw new HttpProblem(
          400, "Expected exactly one of the properties 'fromRevision' and 'fromTime'");
    }
    long recordsPerSecond =
        body.has("recordsPerSecond")
            ? body.getNumber("recordsPerSecond", Integer.MAX_VALUE)
            : DEFAULT_RECORDS_PER_SECOND;
    if (recordsPerSecond == 0) {
      throw body.createProblem("recordsPerSecond", "at least 1");
    }
    return new Replay.Request(
        body.has("fromRevision") ? body.getNumber("fromRevision", currentRevision) : 0,
        body.has("fromTime") ? readEpochNanos(body, "fromTime") : 0,
        body.has("beforeRevision")
            ? body.getNumber("beforeRevision", currentRevision)
            : Long.MAX_VALUE,
        body.getFlag("allowPartial"),
        recordsPerSecond,
        SuffixProperties.readSuffixes(body, services.control()));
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
              Inspector.DeadLetterPage page = letters.readPage(nodeId, offset);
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
              LetterPages.evaluateLetters(
                  services,
                  id -> call.requireScope(NodeIds.getPipeline(id)),
                  nodeId,
                  page.records(),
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
