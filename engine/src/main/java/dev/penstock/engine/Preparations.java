package dev.penstock.engine;

import dev.penstock.core.Problem;
import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SinkReservation;
import dev.penstock.engine.owner.LocalLogs;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.program.Programs;
import dev.penstock.engine.task.TaskHandovers;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Worker;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Prepares changes and planned moves beside the running version: it compiles, checks connectors,
 * opens connections and tests partitions.
 */
final class Preparations {
  /** How long a move waits for its sinks' connections. A change does not wait for them. */
  private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long CONNECT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A wide change is prepared in parts, between which the shard serves its sockets. */
  private static final int MAX_STEPS_PER_TASK = 16;

  /** A check of a source or sink, which may block. */
  private record Check(String nodeId, String property, Callable<List<Problem>> action) {
    List<String> findErrors() {
      List<Problem> problems;
      try {
        problems = action.call();
      } catch (Exception e) {
        problems = List.of(new Problem(property, String.valueOf(e.getMessage())));
      }
      return problems.stream()
          .map(problem -> nodeId + ": " + problem.property() + ": " + problem.message())
          .toList();
    }
  }

  private final EventLoop loop;
  private final Programs programs;
  private final LocalLogs logs;
  private final TaskHandovers handovers;
  private final Connectors connectors;
  private final Worker checkWorker;
  private final Consumer<Report> reports;
  private final Map<Long, Preparation> preparations = new TreeMap<>();

  Preparations(
      EventLoop loop,
      Programs programs,
      LocalLogs logs,
      TaskHandovers handovers,
      Connectors connectors,
      Consumer<Report> reports) {
    this.loop = loop;
    this.programs = programs;
    this.logs = logs;
    this.handovers = handovers;
    this.connectors = connectors;
    this.checkWorker = loop.createLowPriorityWorker("connector-check");
    this.reports = reports;
  }

  void start(SliceItem.Preparation item) {
    remove(item.preparationId());
    Preparation preparation = new Preparation(item);
    preparations.put(item.preparationId(), preparation);
    item.partitionIds().forEach(preparation::testPartition);
    item.peers().forEach(handovers::openSession);
    item.moves().forEach(move -> preparation.releaseActions.add(handovers.announceMove(move)));
    new TreeMap<>(item.ingestorJsonByNodeId()).forEach(preparation::checkSource);
    preparation.checkProgress();
  }

  void remove(long preparationId) {
    Preparation preparation = preparations.remove(preparationId);
    if (preparation != null) {
      preparation.isRemoved = true;
      preparation.releaseActions.forEach(Runnable::run);
    }
  }

  void onServing(long logId) {
    preparations.values().forEach(preparation -> preparation.testPartition(logId));
  }

  void collectReports(List<Report> collected) {
    for (Preparation preparation : preparations.values()) {
      if (preparation.report != null) {
        collected.add(preparation.report);
      }
    }
  }

  private final class Preparation {
    final SliceItem.Preparation item;
    final Set<Long> untestedPartitionIds;
    final Queue<SliceItem.NewSink> unreservedSinks;
    final Queue<String> unrequestedSignatures;
    final Queue<String> compilingSignatures = new ArrayDeque<>();
    final List<Check> queuedChecks = new ArrayList<>();
    final Set<String> errors = new LinkedHashSet<>();
    final Runnable scheduleCheck = this::scheduleCheck;
    final List<Runnable> releaseActions = new ArrayList<>();
    final List<SinkReservation> connectingSinks = new ArrayList<>();
    final long startNanos = loop.getMonotonicNanos();
    int pendingCheckCount;
    boolean isCheckScheduled;
    boolean isRemoved;
    @Nullable Report report;

    Preparation(SliceItem.Preparation item) {
      this.item = item;
      untestedPartitionIds = new HashSet<>(item.partitionIds());
      unreservedSinks = new ArrayDeque<>(item.newSinks());
      unrequestedSignatures = new ArrayDeque<>(item.signatures());
    }

    void testPartition(long partitionId) {
      ServingLog log = logs.findServing(partitionId);
      if (log != null && untestedPartitionIds.contains(partitionId)) {
        log.getWriter().appendUpdates(List.of(), true);
        log.getWriter()
            .runAfterCommit(() -> {
              untestedPartitionIds.remove(partitionId);
              scheduleCheck();
            });
      }
    }

    void scheduleCheck() {
      if (!isCheckScheduled) {
        isCheckScheduled = true;
        loop.execute(this::checkProgress);
      }
    }

    void checkProgress() {
      isCheckScheduled = false;
      if (isRemoved || report != null) {
        return;
      }
      int stepCount = 0;
      while (stepCount < MAX_STEPS_PER_TASK && runStep()) {
        stepCount++;
      }
      if (stepCount == MAX_STEPS_PER_TASK) {
        scheduleTimer(0);
        return;
      }
      submitChecks();
      connectingSinks.removeIf(sink -> !sink.isConnecting());
      if (!connectingSinks.isEmpty()
          && loop.getMonotonicNanos() - startNanos < CONNECT_TIMEOUT_NANOS) {
        scheduleTimer(CONNECT_POLL_NANOS);
      } else if (compilingSignatures.isEmpty()
          && pendingCheckCount == 0
          && (untestedPartitionIds.isEmpty() || !errors.isEmpty())) {
        report = new Report.Prepared(item.preparationId(), List.copyOf(errors));
        reports.accept(report);
      }
    }

    private void scheduleTimer(long delayNanos) {
      isCheckScheduled = true;
      loop.schedule(delayNanos, this::checkProgress);
    }

    /** Returns false if nothing is left, or if the next program is still being compiled. */
    private boolean runStep() {
      if (!unreservedSinks.isEmpty()) {
        reserveSink(unreservedSinks.remove());
      } else if (!unrequestedSignatures.isEmpty()) {
        String signature = unrequestedSignatures.remove();
        if (!checkProgram(signature)) {
          compilingSignatures.add(signature);
        }
      } else if (!compilingSignatures.isEmpty() && checkProgram(compilingSignatures.element())) {
        compilingSignatures.remove();
      } else {
        return false;
      }
      return true;
    }

    /** Returns whether the program has compiled or failed. */
    private boolean checkProgram(String signature) {
      Program program = programs.find(signature, scheduleCheck);
      if (program == null) {
        String error = programs.findError(signature);
        if (error != null) {
          errors.add(error);
        }
        return error != null;
      }
      String emitterJson = item.emitterJsonBySignature().get(signature);
      if (emitterJson != null) {
        checkSink(program.getNode(), emitterJson);
      }
      return true;
    }

    void checkSource(String nodeId, String ingestorJson) {
      queuedChecks.add(
          new Check(
              nodeId,
              "source",
              () -> {
                JsonNode source = JsonMapper.shared().readTree(ingestorJson).path("source");
                return source.isObject() ? connectors.checkSource(nodeId, source) : List.of();
              }));
    }

    private void checkSink(FlowNode node, String emitterJson) {
      queuedChecks.add(
          new Check(
              node.nodeId(),
              "sink",
              () ->
                  connectors.checkEmitter(
                      JsonMapper.shared().readTree(emitterJson), node.outputSchema())));
    }

    private void reserveSink(SliceItem.NewSink sink) {
      SinkReservation reservation =
          connectors.reserveSink(sink.nodeId(), JsonMapper.shared().readTree(sink.sinkJson()));
      releaseActions.add(reservation::close);
      if (!item.moves().isEmpty()) {
        connectingSinks.add(reservation);
      }
    }

    private void submitChecks() {
      if (queuedChecks.isEmpty()) {
        return;
      }
      List<Check> checks = List.copyOf(queuedChecks);
      queuedChecks.clear();
      pendingCheckCount++;
      Consumer<List<String>> onChecked =
          found -> {
            errors.addAll(found);
            pendingCheckCount--;
            scheduleCheck();
          };
      checkWorker.submit(
          () -> checks.stream().flatMap(check -> check.findErrors().stream()).toList(),
          onChecked,
          error -> onChecked.accept(List.of(String.valueOf(error))));
    }
  }
}
