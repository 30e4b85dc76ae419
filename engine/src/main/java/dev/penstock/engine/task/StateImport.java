package dev.penstock.engine.task;

import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.protocol.StateMessage;
import dev.penstock.engine.state.StoreTasks;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.KeyIndex;
import dev.penstock.operator.state.KeyPartitioning;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.StateTransfer;
import dev.penstock.operator.state.UndoLog;
import dev.penstock.operator.step.WindowOwnership;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Report;
import dev.penstock.slice.StateParent;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the state of one junction log from the logs of its parent, while the junction runs. A scan
 * copies all of it in the background, and until that ends, records first have their keys looked up.
 * Both add only entries that the store lacks, so neither overwrites an update, and a successor can
 * start again. Used only on the event loop.
 */
final class StateImport {
  /** A lookup includes the keys of the following entries, so that a lagging lane catches up. */
  private static final int MAX_LOOKAHEAD_ROW_COUNT = 16_384;

  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long ERROR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The lookups of one set of keys, in each log of the parent that can have some of them. */
  static final class Fetch {
    private int pendingCount;

    boolean isPending() {
      return pendingCount > 0;
    }
  }

  /** One partition's stream in one input log. */
  private record InputKey(long logKey, int inputIndex, long partitionId) {}

  private static final class Input {
    /** The store has the keys of the entries up to here. */
    long position = -1;

    @Nullable Fetch fetch;
  }

  /** A request that is repeated until its page is in the store. */
  private final class Call {
    final StateMessage.Request request;
    final Consumer<StateMessage.Answer> onStored;
    final long startNanos = loop.getMonotonicNanos();
    EventLoop.Timer timer = () -> {};

    Call(StateMessage.Request request, Consumer<StateMessage.Answer> onStored) {
      this.request = request;
      this.onStored = onStored;
    }

    void sendRequest() {
      scheduleRequest(MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
      context.stateExchange().sendRequest(request);
    }

    void scheduleRequest(long minNanos, long maxNanos) {
      timer.cancel();
      timer = loop.schedule(Math.clamp(getAgeNanos() / 16, minNanos, maxNanos), this::sendRequest);
    }

    long getAgeNanos() {
      return loop.getMonotonicNanos() - startNanos;
    }
  }

  private final TaskContext context;
  private final EventLoop loop;
  private final ServingLog log;

  /** Usable only in a store task. */
  private final StateStore store;

  private final StateParent parent;
  private final KeyPartitioning partitioning;
  private final Runnable wakeLanes;
  private final ArrayDeque<Long> unscannedLogIds;
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private final Map<InputKey, Input> inputs = new HashMap<>();
  private final Map<Object, Integer> channels = new HashMap<>();
  private long nextRequestId;
  private long nextReportNanos;
  private boolean isDurable;
  private boolean isClosed;

  StateImport(
      TaskContext context,
      ServingLog log,
      StateStore store,
      StateParent parent,
      int partitionCount,
      Runnable wakeLanes) {
    this.context = context;
    this.log = log;
    this.store = store;
    this.parent = parent;
    this.wakeLanes = wakeLanes;
    loop = context.loop();
    nextReportNanos = loop.getMonotonicNanos();
    // An answer to an earlier generation on this server must not match a new request.
    nextRequestId = loop.getRandom().nextLong();
    partitioning = new KeyPartitioning(partitionCount, parent.hasFixedWidthKey());
    unscannedLogIds =
        new ArrayDeque<>(
            parent.listLogIds(
                log.getLogId() - FlowNode.getNodeKey(log.getLogId()), partitionCount));
    continueScan(StateTransfer.ScanPosition.START, 0);
  }

  StateParent getParent() {
    return parent;
  }

  /** Returns whether the store has all of the parent's state. */
  boolean isComplete() {
    return unscannedLogIds.isEmpty();
  }

  boolean isDurable() {
    return isDurable;
  }

  /** Returns whether {@code program} uses state that the store may lack. */
  boolean isNeeded(Program program) {
    return !isComplete() && program.getNode().stateId() == parent.stateId();
  }

  /** Returns whether the store has the state of the step's keys, and otherwise fetches it. */
  boolean prepareKeys(Step step) {
    long partitionId = step.getEntry().getHeader().origin().partitionId();
    boolean isReady = true;
    for (int i = 0; i < step.getLogKeys().size(); i++) {
      FeedEntry entry = step.findEntry(i);
      InputKey key = new InputKey(step.getLogKeys().get(i), i, partitionId);
      Input input = inputs.computeIfAbsent(key, _ -> new Input());
      if (entry != null && entry.getPosition() > input.position && entry.getRecords() != null) {
        isReady = false;
        if (input.fetch == null || !input.fetch.isPending()) {
          fetchEntries(key, input, entry);
        }
      }
    }
    return isReady;
  }

  /**
   * Runs {@code onStored} once the store has the state of {@code keys}, each of which has a varint
   * length. {@code owner} has one fetch at a time.
   */
  Fetch fetchKeys(Object owner, byte[] keys, Runnable onStored) {
    KeyPartitioning parentPartitioning =
        new KeyPartitioning(parent.partitionCount(), parent.hasFixedWidthKey());
    Map<Integer, ByteWriter> keysByParent = new TreeMap<>();
    for (ByteReader input = new ByteReader(keys, 0); input.getPosition() < keys.length; ) {
      byte[] key = input.readSizedBytes();
      keysByParent
          .computeIfAbsent(parentPartitioning.selectPartition(key), _ -> new ByteWriter(256))
          .writeSizedBytes(key, 0, key.length);
    }
    int channel = channels.computeIfAbsent(owner, _ -> channels.size());
    Fetch fetch = new Fetch();
    fetch.pendingCount = keysByParent.size();
    keysByParent.forEach((index, share) ->
        lookUpKeys(
            parent.nodeKey() + index,
            channel,
            share.toByteArray(),
            () -> {
              if (--fetch.pendingCount == 0) {
                onStored.run();
              }
            }));
    return fetch;
  }

  void handleAnswer(StateMessage.Answer answer) {
    Call call = calls.get(answer.requestId());
    StateTransfer.Page page = answer.page();
    if (call != null && page == null) {
      call.scheduleRequest(MIN_RETRY_NANOS, MAX_RETRY_NANOS);
    } else if (call != null && page != null) {
      calls.remove(answer.requestId());
      call.timer.cancel();
      storePage(page, () -> call.onStored.accept(answer));
    }
  }

  /** Asks for another server, at a bounded rate, while records or the scan wait for memory. */
  void reportShortage() {
    if (!isComplete() && loop.getMonotonicNanos() - nextReportNanos >= 0) {
      nextReportNanos = loop.getMonotonicNanos() + MAX_RETRY_NANOS;
      context.reports().accept(new Report.ImportStalled(log.getLogId()));
    }
  }

  /** Returns why records wait or the scan has stopped, or null. */
  @Nullable String getError() {
    if (isComplete()) {
      return null;
    }
    return calls.values().stream()
            .anyMatch(call ->
                call.request.query() instanceof StateMessage.Lookup
                    && call.getAgeNanos() > ERROR_DELAY_NANOS)
        ? "The junction waits for its former partitions, which must finish their backlog before they pass on their state"
        : log.getStateAccount().findShortage(true);
  }

  void close() {
    isClosed = true;
    calls.values().forEach(call -> call.timer.cancel());
    calls.clear();
  }

  private void fetchEntries(InputKey key, Input input, FeedEntry first) {
    ByteWriter keys = new ByteWriter(1024);
    FeedEntry last = first;
    int rowCount = 0;
    for (FeedEntry entry = first;
        entry != null && rowCount < MAX_LOOKAHEAD_ROW_COUNT;
        entry = entry.findSmallSuccessor()) {
      last = entry;
      Junction.Output output = entry.getRecords();
      rowCount += output == null ? 1 : writeKeys(output.records(), keys);
    }
    long position = last.getPosition();
    input.fetch =
        fetchKeys(
            key,
            keys.toByteArray(),
            () -> {
              input.position = position;
              wakeLanes.run();
            });
  }

  private static int writeKeys(Records records, ByteWriter output) {
    KeyIndex keys = new KeyIndex(records.keys(), records.getRowCount());
    for (int group = 0; group < keys.getGroupCount(); group++) {
      byte[] key = keys.copyKey(group);
      output.writeSizedBytes(key, 0, key.length);
    }
    return records.getRowCount();
  }

  private void lookUpKeys(long parentId, int channel, byte[] keys, Runnable onStored) {
    startCall(
        parentId,
        new StateMessage.Lookup(channel, keys),
        answer -> {
          int keyBytes = Objects.requireNonNull(answer.page()).keyBytes();
          if (keyBytes == keys.length) {
            onStored.run();
          } else {
            lookUpKeys(
                parentId, channel, Arrays.copyOfRange(keys, keyBytes, keys.length), onStored);
          }
        });
  }

  /** Requests one page at a time, each after the previous one has committed. */
  private void continueScan(StateTransfer.ScanPosition position, long generation) {
    if (isClosed) {
      return;
    }
    if (isComplete()) {
      isDurable = true;
      context.reports().accept(new Report.StateImported(log.getLogId()));
    } else if (log.getStateAccount().findShortage(true) != null) {
      reportShortage();
      loop.schedule(MAX_RETRY_NANOS, () -> continueScan(position, generation));
    } else if (log.isLogFull()) {
      loop.schedule(MAX_RETRY_NANOS, () -> continueScan(position, generation));
    } else {
      startCall(
          unscannedLogIds.getFirst(),
          new StateMessage.Scan(partitioning, position, generation),
          this::finishPage);
    }
  }

  private void finishPage(StateMessage.Answer answer) {
    StateTransfer.ScanPosition next = Objects.requireNonNull(answer.page()).nextPosition();
    if (next == null) {
      unscannedLogIds.removeFirst();
    }
    // A lane may wait for the end of the scan, or have to request heartbeats for new windows.
    wakeLanes.run();
    log.getWriter()
        .runAfterCommit(() ->
            continueScan(
                Objects.requireNonNullElse(next, StateTransfer.ScanPosition.START),
                answer.generation()));
  }

  private void startCall(
      long parentId, StateMessage.Query query, Consumer<StateMessage.Answer> onStored) {
    Call call =
        new Call(
            new StateMessage.Request(parentId, log.getLogId(), nextRequestId++, query), onStored);
    calls.put(call.request.requestId(), call);
    call.sendRequest();
  }

  private void storePage(StateTransfer.Page page, Runnable onStored) {
    StoreTasks tasks = log.getWriter().getState().getStoreTasks();
    if (isClosed || tasks.waitIfLent(() -> storePage(page, onStored))) {
      return;
    }
    tasks.submitTask(
        context.storeWorker().worker(),
        new StoreTasks.Task() {
          private final UndoLog undoLog = new UndoLog(0);
          private byte[] delta = {};

          @Override
          public void run() {
            delta =
                store.runWithUndoLog(
                    undoLog,
                    () -> {
                      StateTransfer.addEntries(
                          store, page.delta(), StateImport.this::assignWindows);
                      return store.drainDelta();
                    });
          }

          @Override
          public void finish() {
            if (delta.length > 0) {
              log.getWriter().appendUpdates(List.of(new StateUpdate.StoreDelta(delta)), false);
            }
            // Whoever has finished this task may be about to use the store.
            loop.execute(() -> {
              if (!isClosed) {
                log.getStateAccount().updateUsage();
                onStored.run();
              }
            });
          }

          @Override
          public void undo() {
            undoLog.rollBack();
          }
        });
  }

  private byte[] assignWindows(@Nullable StateTable horizonTable, byte[] key, byte[] value) {
    return parent.ingestorKey() == 0
        ? value
        : WindowOwnership.assignEntry(
            horizonTable, key, value, parent.ingestorKey(), parent.ingestorPartitionCount());
  }
}
