package dev.penstock.engine.source;

import dev.penstock.core.Backoff;
import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.partition.LocalPartitions;
import dev.penstock.engine.partition.Partition;
import dev.penstock.engine.protocol.SourceMessage;
import dev.penstock.engine.state.SourceState;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem.RemovedSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Finishes the removed sources in this server's slice, so that no later source appends their
 * messages again. A successor copies the positions and hashes into its own log, and reads nothing
 * until the control plane has released the removed source. Without a successor, the removed source
 * acknowledges at its broker what it has appended. Neither has a timeout, and a new primary repeats
 * the attempt. Used only on the event loop.
 */
public final class SourceHandover {
  private static final Backoff BACKOFF = Backoff.ofMillis(5, 250);

  /** A publisher's repetition can be queued behind unread messages, where no PUBACK removes it. */
  private static final long IDENTITY_RETENTION_NANOS = TimeUnit.DAYS.toNanos(1);

  private final EventLoop loop;
  private final LocalPartitions partitions;
  private final Connectors connectors;
  private final BiConsumer<Long, SourceMessage> sender;
  private final Consumer<Report> reports;
  private final Set<RemovedSource> sources = new TreeSet<>();
  private final Map<RemovedSource, Attempt> attempts = new TreeMap<>();

  /** For each source that has stopped here, an offset above all its entries in this generation. */
  private final Map<RemovedSource, Long> finalOffsets = new TreeMap<>();

  SourceHandover(
      EventLoop loop,
      LocalPartitions partitions,
      Connectors connectors,
      BiConsumer<Long, SourceMessage> sender,
      Consumer<Report> reports) {
    this.loop = loop;
    this.partitions = partitions;
    this.connectors = connectors;
    this.sender = sender;
    this.reports = reports;
  }

  public void putSource(RemovedSource source) {
    sources.add(source);
  }

  public void removeSource(RemovedSource source) {
    sources.remove(source);
    finalOffsets.remove(source);
    cancelAttempt(source);
  }

  /** Adds a report for each finished source that the control plane has not released. */
  public void collectReports(List<Report> collected) {
    attempts.values().stream()
        .filter(attempt -> attempt.isFinished)
        .forEach(attempt -> collected.add(new Report.SourceFinished(attempt.source)));
  }

  /** Starts an attempt for each source whose finisher serves here. */
  void startAttempts() {
    for (RemovedSource source : sources) {
      Partition finisher = partitions.findPartition(source.finisherKey());
      if (finisher != null && !attempts.containsKey(source)) {
        Attempt attempt = new Attempt(source, finisher.getLog());
        attempts.put(source, attempt);
        attempt.requestState(BACKOFF.minNanos());
      }
    }
  }

  void cancelAttempts(long logId) {
    finalOffsets.keySet().removeIf(source -> source.ingestorKey() == logId);
    sources.stream().filter(source -> source.finisherKey() == logId).forEach(this::cancelAttempt);
  }

  boolean isFinisher(long logId) {
    return sources.stream().anyMatch(source -> source.finisherKey() == logId);
  }

  boolean isSuccessor(long logId) {
    return sources.stream()
        .anyMatch(source -> source.finisherKey() == logId && source.hasSuccessor());
  }

  /** Returns why the partition cannot finish a removed source, or null. */
  @Nullable String findError(long logId) {
    return attempts.values().stream()
        .filter(attempt -> attempt.source.finisherKey() == logId)
        .map(Attempt::findError)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /**
   * Answers only if {@code source} has stopped and all that it appended is committed. It stops with
   * the slice that holds {@code source}, or at the barrier if its ingestor is deleted.
   */
  void answerRequest(RemovedSource source, Consumer<SourceMessage> reply) {
    Partition partition = partitions.findPartition(source.ingestorKey());
    if (partition == null
        || !sources.contains(source)
        || (source.ingestorDeleted() && partition.getRevision() < source.revision())) {
      return;
    }
    LogWriter writer = partition.getLog().getWriter();
    long endOffset = finalOffsets.computeIfAbsent(source, _ -> writer.getLog().getEndOffset());
    if (writer.getLog().getCommitOffset() >= endOffset) {
      reply.accept(
          ProgressSnapshots.readProgress(writer.getState().getPartition().getSource(), source));
    }
  }

  /** Must precede the progress of any other source in {@code log}: its start, or its merge. */
  void storeSnapshots(ServingLog log) {
    LogWriter writer = log.getWriter();
    List<StateUpdate> updates =
        ProgressSnapshots.createSnapshots(
            writer.getState().getPartition().getSource(),
            sources.stream().filter(source -> source.ingestorKey() == log.getLogId()).toList());
    if (!updates.isEmpty()) {
      writer.appendUpdates(updates, false);
    }
  }

  void applyProgress(SourceMessage.Progress progress) {
    Attempt attempt = attempts.get(progress.source());
    if (attempt != null && !attempt.hasState) {
      attempt.finishSource(progress);
    }
  }

  private void cancelAttempt(RemovedSource source) {
    Attempt attempt = attempts.remove(source);
    if (attempt != null) {
      attempt.timer.cancel();
      if (attempt.connection != null) {
        attempt.connection.close();
      }
    }
  }

  /** Finishes one source during one generation of its finisher's partition 0. */
  private final class Attempt {
    private final RemovedSource source;
    private final ServingLog log;
    private final LogWriter writer;
    private EventLoop.Timer timer = () -> {};
    private @Nullable SourceConnection connection;
    private boolean isOverdue;
    private boolean hasState;
    private boolean isFinished;

    Attempt(RemovedSource source, ServingLog log) {
      this.source = source;
      this.log = log;
      writer = log.getWriter();
    }

    void requestState(long retryNanos) {
      isOverdue = retryNanos == BACKOFF.maxNanos();
      timer = loop.schedule(retryNanos, () -> requestState(BACKOFF.getNextDelayNanos(retryNanos)));
      sender.accept(source.ingestorKey(), new SourceMessage.ProgressRequest(source));
    }

    void finishSource(SourceMessage.Progress progress) {
      hasState = true;
      timer.cancel();
      if (source.hasSuccessor()) {
        storeSnapshots(log);
        SourceState state = writer.getState().getPartition().getSource();
        writer.appendUpdates(
            state.createMerge(
                progress.positions(), progress.identities(), progress.messageHashes()),
            true);
        writer.runAfterCommit(this::reportFinish);
      } else {
        SourceConnection.FinalState state =
            new SourceConnection.FinalState(
                source.nodeId(),
                JsonMapper.shared().readTree(source.definitionJson()),
                progress.positions(),
                progress.messageHashes(),
                log.getItem().restoreGaps(),
                this::storePositions);
        long retentionNanos = progress.identities().length == 0 ? 0 : IDENTITY_RETENTION_NANOS;
        connection =
            connectors.finishSource(
                state, () -> loop.execute(() -> scheduleReport(retentionNanos)));
      }
    }

    @Nullable String findError() {
      String cause = connection == null ? null : connection.getError();
      if (isOverdue && !hasState) {
        cause = "Its partition 0 does not answer";
      }
      return cause == null
          ? null
          : "The removed source of %1$s has not finished: %2$s. To accept that its unacknowledged messages may be appended again: penstock admin abandon-source %1$s"
              .formatted(source.nodeId(), cause);
    }

    /** Thread-safe. Without a successor, {@code writer} is that of the removed source's log. */
    private Future<?> storePositions(Map<String, Long> positions) {
      Map<String, Long> changes = Map.copyOf(positions);
      CompletableFuture<Boolean> committed = new CompletableFuture<>();
      loop.execute(() -> {
        if (equals(attempts.get(source))) {
          SourceState state = writer.getState().getPartition().getSource();
          writer.appendUpdates(ProgressSnapshots.createUpdates(state, source, changes), true);
          writer.runAfterCommit(() -> committed.complete(true));
        }
      });
      return committed;
    }

    private void scheduleReport(long delayNanos) {
      connection = null;
      if (equals(attempts.get(source))) {
        timer = loop.schedule(delayNanos, this::reportFinish);
      }
    }

    private void reportFinish() {
      isFinished = true;
      reports.accept(new Report.SourceFinished(source));
    }
  }
}
