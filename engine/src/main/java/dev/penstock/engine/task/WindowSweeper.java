package dev.penstock.engine.task;

import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.owner.StateAccount;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.task.JunctionRunner.Division;
import dev.penstock.operator.Holder;
import dev.penstock.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** Emits the windows and sorted records that the ingest time of an input entry makes due. */
final class WindowSweeper {
  private static final int MAX_KEY_COUNT = 32_768;

  /** A heartbeat examines as many keys as a batch of this size. */
  private static final int HEARTBEAT_ROW_COUNT = 32_768;

  private static final long EMPTY_SWEEP_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final EventLoop loop;
  private final StateAccount account;
  private final JunctionServices services;

  /** For each partition, the offset of the entry before which it has last swept. */
  private final Map<Long, Long> sweptOffsets = new HashMap<>();

  /** For each waiting partition whose sweep found nothing, the monotonic time of its next one. */
  private final Map<Long, Long> nextSweepTimes = new HashMap<>();

  WindowSweeper(EventLoop loop, StateAccount account, JunctionServices services) {
    this.loop = loop;
    this.account = account;
    this.services = services;
  }

  /**
   * Runs one sweep for each entry of the partition, before its first records, so that the windows
   * share no record's limits. Returns whether {@code step} may follow. Otherwise {@code wakeLane}
   * runs when to ask again.
   */
  boolean sweepBefore(Program program, Step step, Runnable wakeLane) {
    StreamHeader header = step.getHeader();
    long partitionId = header.origin().partitionId();
    long offset = Mark.getEntryOffset(header.mark().position());
    Mark pending = services.runner().findPendingMark(partitionId);
    if (awaitsState(program)
        || sweptOffsets.getOrDefault(partitionId, -1L) == offset
        || (pending != null && Mark.getEntryOffset(pending.position()) == offset)) {
      return true;
    }
    Records input = step.getInputRecords();
    long recordCount = step.getEntry().getRecordCount();
    long laterCount = Mark.getPosition(offset) - header.mark().position();
    long rowCount =
        input != null
            ? input.getRowCount() + laterCount
            : recordCount == 0 ? HEARTBEAT_ROW_COUNT : recordCount;
    JunctionRunner.Call call =
        createCall(
            program,
            header,
            (int) rowCount,
            input != null,
            emittedCount -> {
              sweptOffsets.put(partitionId, offset);
              if (emittedCount > 0 && input == null) {
                services.watermark().getHeartbeats().continueSweep(partitionId);
              }
            });
    return services
        .runner()
        .runLeadingSweep(call, input == null ? 0 : input.getSizeBytes(), wakeLane);
  }

  /**
   * Sweeps at the time of {@code next}, at which its partition waits. Only that releases the memory
   * of its keys, which a lagging ingestor needs to catch up, and lets eviction pass a due key.
   */
  void sweepWhileWaiting(Program program, StreamHeader next, Runnable wakeLanes) {
    long partitionId = next.origin().partitionId();
    long nowNanos = loop.getMonotonicNanos();
    if (!awaitsState(program)
        && (services.watermark().hasOtherIngestors(next.origin())
            || services.state().getEarliestDueNanos() < next.origin().ingestTimeNanos())
        && nowNanos >= nextSweepTimes.getOrDefault(partitionId, Long.MIN_VALUE)) {
      JunctionRunner.Call call =
          createCall(
              program,
              next,
              HEARTBEAT_ROW_COUNT,
              false,
              emittedCount -> {
                if (emittedCount == 0) {
                  nextSweepTimes.put(partitionId, nowNanos + EMPTY_SWEEP_RETRY_NANOS);
                }
                account.updateUsage();
              });
      var _ = services.runner().runSweep(call, wakeLanes);
    }
  }

  void removePartition(long partitionId) {
    sweptOffsets.remove(partitionId);
    nextSweepTimes.remove(partitionId);
  }

  /** The other steps need the state of each swept key, and only a record has that looked up. */
  private boolean awaitsState(Program program) {
    return !services.handover().hasAllEntries() && program.getNode().getLogic().hasLaterState();
  }

  private JunctionRunner.Call createCall(
      Program program,
      StreamHeader header,
      int rowCount,
      boolean hasInput,
      IntConsumer onAppended) {
    Holder holder = Objects.requireNonNull(program.getHolder());
    Origin origin = header.origin();
    Holder.SweepRequest request = new Holder.SweepRequest(origin, rowCount, hasInput);
    return new JunctionRunner.Call(
        origin.partitionId(),
        header.mark(),
        MAX_KEY_COUNT,
        Division.WINDOWS,
        services.state().createContexts(program, header),
        (context, keyCount) -> holder.emitDue(request, context, keyCount),
        result -> {
          services.results().appendToOwnStream(null, 0, result, 0, false);
          services.requestDueTime();
          onAppended.accept(result.getRowCount());
        });
  }
}
