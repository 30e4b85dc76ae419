package dev.penstock.engine;

import dev.penstock.core.Problem;
import dev.penstock.core.connector.Connectors;
import dev.penstock.engine.owner.LocalLogs;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.partition.LocalPartitions;
import dev.penstock.engine.partition.Partition;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.program.Programs;
import dev.penstock.engine.task.LocalTasks;
import dev.penstock.engine.task.TaskHandovers;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Prepares changes and planned moves beside the running version: it compiles, checks connectors,
 * opens connections and tests partitions.
 */
final class Preparations {
  private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long CONNECT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A partition that has committed an entry within this time needs no test entry. */
  private static final long RECENT_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final Programs programs;
  private final LocalLogs logs;
  private final LocalPartitions partitions;
  private final Connectors connectors;
  private final TaskHandovers handovers;
  private final LocalTasks tasks;
  private final Consumer<Report> reports;
  private final Map<Long, Preparation> preparations = new TreeMap<>();

  Preparations(
      EventLoop loop,
      Programs programs,
      LocalLogs logs,
      LocalPartitions partitions,
      Connectors connectors,
      TaskHandovers handovers,
      LocalTasks tasks,
      Consumer<Report> reports) {
    this.loop = loop;
    this.programs = programs;
    this.logs = logs;
    this.partitions = partitions;
    this.connectors = connectors;
    this.handovers = handovers;
    this.tasks = tasks;
    this.reports = reports;
  }

  void start(SliceItem.Preparation item) {
    remove(item.preparationId());
    Preparation preparation = new Preparation(item);
    preparations.put(item.preparationId(), preparation);
    item.partitionIds().forEach(preparation::testPartition);
    item.idleNanosByPartitionId().keySet().forEach(preparation::checkIdleTime);
    // Only the current primary can commit, and it has every record.
    item.idleNanosByPartitionId().keySet().forEach(preparation::testPartition);
    new TreeMap<>(item.ingestorJsonByNodeId()).forEach(preparation::checkSource);
    item.peers().forEach(handovers::openSession);
    item.moves().forEach(move -> preparation.releaseActions.add(handovers.announceMove(move)));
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
    preparations
        .values()
        .forEach(preparation -> {
          preparation.checkIdleTime(logId);
          preparation.testPartition(logId);
        });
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
    final Set<String> uncompiledSignatures;
    final Set<String> errors = new LinkedHashSet<>();
    final Runnable scheduleCheck = this::scheduleCheck;
    final List<Runnable> releaseActions = new ArrayList<>();
    final long startNanos = loop.getMonotonicNanos();
    int pendingCheckCount;
    boolean isCheckScheduled;
    boolean isRemoved;
    @Nullable Report report;

    Preparation(SliceItem.Preparation item) {
      this.item = item;
      untestedPartitionIds = new HashSet<>(item.partitionIds());
      untestedPartitionIds.addAll(item.idleNanosByPartitionId().keySet());
      uncompiledSignatures = new LinkedHashSet<>(item.signatures());
    }

    void testPartition(long partitionId) {
      ServingLog log = logs.findServing(partitionId);
      if (log == null || !untestedPartitionIds.contains(partitionId)) {
        return;
      }
      if (log.hasCommittedWithin(RECENT_COMMIT_NANOS)) {
        untestedPartitionIds.remove(partitionId);
        scheduleCheck();
      } else {
        log.getWriter().appendUpdates(List.of(), true);
        log.getWriter()
            .runAfterCommit(() -> {
              untestedPartitionIds.remove(partitionId);
              scheduleCheck();
            });
      }
    }

    void checkIdleTime(long partitionId) {
      Long idleNanos = item.idleNanosByPartitionId().get(partitionId);
      Partition partition = partitions.findPartition(partitionId);
      if (idleNanos == null || partition == null) {
        return;
      }
      if (partition.isIdleFor(idleNanos)) {
        releaseActions.add(partition.deferRecords(item.preparationId(), item.minBarrierRevision()));
      } else {
        errors.add("The partition is not idle: partitionId=" + partitionId);
        scheduleCheck();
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
      uncompiledSignatures.removeIf(this::checkProgram);
      if (loop.getMonotonicNanos() - startNanos < CONNECT_TIMEOUT_NANOS
          && item.moves().stream().anyMatch(handovers::isConnecting)) {
        isCheckScheduled = true;
        loop.schedule(CONNECT_POLL_NANOS, this::checkProgress);
      } else if (uncompiledSignatures.isEmpty()
          && pendingCheckCount == 0
          && (untestedPartitionIds.isEmpty() || !errors.isEmpty())) {
        report = new Report.Prepared(item.preparationId(), List.copyOf(errors));
        reports.accept(report);
      }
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
      String shortage = programs.findTableShortage(program);
      if (shortage != null) {
        errors.add(program.getNode().nodeId() + ": " + shortage);
      }
      String emitterJson = item.emitterJsonBySignature().get(signature);
      if (emitterJson != null) {
        checkSink(program.getNode(), emitterJson);
      }
      return true;
    }

    void checkSource(String nodeId, String ingestorJson) {
      runCheck(
          nodeId,
          "source",
          () -> {
            JsonNode source = JsonMapper.shared().readTree(ingestorJson).path("source");
            return source.isObject() ? connectors.checkSource(nodeId, source) : List.of();
          });
    }

    private void checkSink(FlowNode node, String emitterJson) {
      JsonNode emitter = JsonMapper.shared().readTree(emitterJson);
      Runnable release = tasks.prepareSink(node, emitter.path("sink"));
      // The update that removes the preparation can also have the task that takes the connection.
      releaseActions.add(() -> loop.execute(release));
      runCheck(node.nodeId(), "sink", () -> connectors.checkEmitter(emitter, node.outputSchema()));
    }

    private void runCheck(String nodeId, String property, Supplier<List<Problem>> check) {
      pendingCheckCount++;
      Consumer<List<Problem>> onChecked =
          problems -> {
            problems.forEach(problem ->
                errors.add(nodeId + ": " + problem.property() + ": " + problem.message()));
            pendingCheckCount--;
            scheduleCheck();
          };
      var _ =
          CompletableFuture.supplyAsync(check, connectors.getCheckExecutor())
              .exceptionally(error -> {
                Throwable cause = Objects.requireNonNullElse(error.getCause(), error);
                return List.of(new Problem(property, String.valueOf(cause.getMessage())));
              })
              .thenAcceptAsync(onChecked, loop);
    }
  }
}
