package dev.penstock.engine.transfer;

import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.owner.StateAccount;
import dev.penstock.engine.protocol.RecordKeys;
import dev.penstock.engine.protocol.StateMessage;
import dev.penstock.engine.state.StoreCall;
import dev.penstock.engine.state.StoreTasks;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTransfer;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Report;
import dev.penstock.slice.StateParent;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies the state of one junction log from the logs of its parent, while the junction runs. A scan
 * copies all of it in the background, and until that ends, records first have their keys looked up.
 * Both add only entries that the store lacks, so neither overwrites an update, and a successor can
 * start again. An entry that is copied after its eviction has expired too. Used only on the event
 * loop.
 */
final class StateImport {
  private static final long CAPACITY_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The first request can arrive before the parent's slice. */
  private static final long MIN_OPEN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Parents that take longer to finish their input are asked for single keys meanwhile. */
  private static final long EARLY_OPEN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A request that is repeated until its answer arrives. */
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
      long minNanos =
          request.query() instanceof StateMessage.Open ? MIN_OPEN_TIMEOUT_NANOS : MIN_TIMEOUT_NANOS;
      timer =
          loop.schedule(
              Math.clamp(getAgeNanos() / 4, minNanos, MAX_TIMEOUT_NANOS), this::sendRequest);
      exchange.sendRequest(request);
    }

    long getAgeNanos() {
      return loop.getMonotonicNanos() - startNanos;
    }
  }

  private final StateExchange exchange;
  private final EventLoop loop;
  private final ServingLog log;
  private final StateParent parent;
  private final Runnable onProgress;

  /** Usable only in a store task. */
  private final StateStore store;

  private final List<Long> parentIds;
  private final ArrayDeque<Long> unscannedIds;
  private final Set<String> tableNames = new TreeSet<>();
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private int unopenedCount;

  /** The number of parents that do not know the keys of their remaining input. */
  private int unscannedBacklogCount;

  private long nextRequestId;
  private boolean isDurable;
  private boolean isClosed;

  /** {@code onProgress} runs when {@link #isOpen} or {@link #isComplete} becomes true. */
  StateImport(StateExchange exchange, ServingLog log, StateParent parent, Runnable onProgress) {
    this.exchange = exchange;
    this.log = log;
    this.parent = parent;
    this.onProgress = onProgress;
    loop = exchange.loop;
    store = log.getWriter().getState().getStore();
    // An answer to an earlier generation on this server must not match a new request.
    nextRequestId = loop.getRandom().nextLong();
    parentIds = parent.listLogIds(log.getLogId());
    unscannedIds = new ArrayDeque<>(parentIds);
    unopenedCount = parentIds.size();
    unscannedBacklogCount = parentIds.size();
    parentIds.forEach(id -> startCall(id, new StateMessage.Open(), null, this::finishOpening));
    loop.schedule(EARLY_OPEN_DELAY_NANOS, this::openEarly);
  }

  long getStateId() {
    return parent.stateId();
  }

  /** Returns whether every parent has finished its input, and has sent its shared entries. */
  boolean isOpen() {
    return unopenedCount == 0;
  }

  /**
   * Returns whether the parents answer for the keys that their remaining input lacks, and have sent
   * their shared entries so far.
   */
  boolean isOpenEarly() {
    return unscannedBacklogCount == 0;
  }

  /** Returns the parents' tables, once the import {@link #isOpen}. */
  Set<String> getTableNames() {
    return tableNames;
  }

  /** Returns whether the store has all of its state. */
  boolean isComplete() {
    return unscannedIds.isEmpty();
  }

  boolean isDurable() {
    return isDurable;
  }

  /**
   * Returns the test whether a parent may have an entry that the store lacks. It is valid at once.
   */
  Predicate<byte[]> createLookupTest(String tableName) {
    ToIntFunction<byte[]> selector = parent.partitioning().createSelector(tableName);
    return StateTransfer.createAbsenceTest(log.getWriter().getState().getStore(), tableName)
        .and(key -> unscannedIds.contains(parent.nodeKey() + selector.applyAsInt(key)));
  }

  /**
   * Runs {@code onStored} once the store has the entries of {@code keys}, which pass the lookup
   * test.
   *
   * @param recordKeys the keys of the records that read them, unless the import {@link #isOpen}
   */
  void fetchKeys(
      String tableName, List<byte[]> keys, @Nullable RecordKeys recordKeys, Runnable onStored) {
    ToIntFunction<byte[]> selector = parent.partitioning().createSelector(tableName);
    Map<Integer, List<byte[]>> pendingKeys =
        keys.stream().collect(Collectors.groupingBy(selector::applyAsInt));
    new TreeMap<>(pendingKeys)
        .forEach((index, share) ->
            lookUpKeys(
                parent.nodeKey() + index,
                new StateMessage.Lookup(tableName, share),
                recordKeys,
                () -> {
                  pendingKeys.remove(index);
                  if (pendingKeys.isEmpty()) {
                    onStored.run();
                  }
                }));
  }

  void handleAnswer(StateMessage.Answer answer) {
    Call call = calls.remove(answer.requestId());
    if (call != null) {
      call.timer.cancel();
      storeEntries(answer.delta(), () -> call.onStored.accept(answer));
    }
  }

  /** Returns for how long the oldest request that holds up records has had no answer. */
  long getWaitNanos() {
    return calls.values().stream()
        .filter(call -> !(isOpenEarly() && call.request.query() instanceof StateMessage.Open))
        .findFirst()
        .map(Call::getAgeNanos)
        .orElse(0L);
  }

  @Nullable String findMemoryShortage() {
    return log.getStateAccount().findShortage(StateAccount.Allowance.RESERVE);
  }

  void close() {
    isClosed = true;
    calls.values().forEach(call -> call.timer.cancel());
    calls.clear();
  }

  private void openEarly() {
    if (isClosed || isOpen()) {
      return;
    }
    for (long parentId : parentIds) {
      startCall(
          parentId,
          new StateMessage.Open(),
          RecordKeys.createEmpty(""),
          _ -> {
            unscannedBacklogCount--;
            onProgress.run();
          });
    }
  }

  private void finishOpening(StateMessage.Answer answer) {
    tableNames.addAll(answer.tableNames());
    if (--unopenedCount == 0) {
      onProgress.run();
      continueScan(null);
    }
  }

  private void lookUpKeys(
      long parentId,
      StateMessage.@Nullable Query query,
      @Nullable RecordKeys recordKeys,
      Runnable onStored) {
    if (query == null) {
      onStored.run();
    } else {
      startCall(
          parentId,
          query,
          recordKeys,
          answer -> {
            if (answer.delta().length == 0
                && answer.remainder() instanceof StateMessage.Lookup remainder) {
              loop.schedule(CAPACITY_RETRY_NANOS, () -> retryLookup(parentId, remainder, onStored));
            } else {
              lookUpKeys(parentId, answer.remainder(), recordKeys, onStored);
            }
          });
    }
  }

  /** The first key of {@code lookup} is too large for an answer, so it waits for the scan. */
  private void retryLookup(long parentId, StateMessage.Lookup lookup, Runnable onStored) {
    StoreTasks tasks = log.getWriter().getState().getStoreTasks();
    if (!isClosed && !tasks.waitIfLent(() -> retryLookup(parentId, lookup, onStored))) {
      List<byte[]> keys =
          lookup.keys().stream().filter(createLookupTest(lookup.tableName())).toList();
      lookUpKeys(
          parentId,
          keys.isEmpty() ? null : new StateMessage.Lookup(lookup.tableName(), keys),
          null,
          onStored);
    }
  }

  /** Requests a page after the previous one has committed. A null {@code query} starts a parent. */
  private void continueScan(StateMessage.@Nullable Query query) {
    if (isClosed) {
      return;
    }
    if (isComplete()) {
      isDurable = true;
      exchange.reports.accept(new Report.StateImported(log.getLogId()));
      return;
    }
    if (log.getStateAccount().findShortage(StateAccount.Allowance.SHARE) != null) {
      exchange.reports.accept(new Report.ImportStalled(log.getLogId()));
    }
    if (findMemoryShortage() != null || log.isLogFull()) {
      loop.schedule(CAPACITY_RETRY_NANOS, () -> continueScan(query));
    } else {
      startCall(
          unscannedIds.getFirst(),
          query != null
              ? query
              : new StateMessage.Scan(
                  parent.childPartitioning(), StateTransfer.ScanPosition.START, 0),
          null,
          this::finishPage);
    }
  }

  private void finishPage(StateMessage.Answer answer) {
    if (answer.remainder() == null) {
      unscannedIds.removeFirst();
      onProgress.run();
    }
    log.getWriter().runAfterCommit(() -> continueScan(answer.remainder()));
  }

  private void startCall(
      long parentId,
      StateMessage.Query query,
      @Nullable RecordKeys recordKeys,
      Consumer<StateMessage.Answer> onStored) {
    Call call =
        new Call(
            new StateMessage.Request(parentId, log.getLogId(), nextRequestId++, query, recordKeys),
            onStored);
    calls.put(call.request.requestId(), call);
    call.sendRequest();
  }

  private void storeEntries(byte[] entries, Runnable onStored) {
    StoreTasks tasks = log.getWriter().getState().getStoreTasks();
    if (isClosed || tasks.waitIfLent(() -> storeEntries(entries, onStored))) {
      return;
    }
    StoreTasks.Task task =
        new StoreCall<>(
            store,
            _ -> {
              StateTransfer.addEntries(store, entries);
              return store.drainDelta();
            },
            delta -> {
              if (delta.length > 0) {
                log.getWriter().appendUpdates(List.of(new StateUpdate.StoreDelta(delta)), true);
              }
              // Whoever has finished this task may be about to use the store.
              loop.execute(() -> {
                if (!isClosed) {
                  log.getStateAccount().updateUsage();
                  onStored.run();
                }
              });
            },
            () -> {});
    if (tasks.isEmpty() && !store.isSpilled() && entries.length < exchange.storeWorker.minBytes()) {
      task.run();
      task.finish();
    } else {
      log.getWriter().getState().submitStoreTask(exchange.storeWorker, task);
    }
  }
}
