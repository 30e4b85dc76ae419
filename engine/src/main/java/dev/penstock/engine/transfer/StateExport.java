package dev.penstock.engine.transfer;

import com.google.common.collect.Sets;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.owner.StateAccount;
import dev.penstock.engine.protocol.StateMessage;
import dev.penstock.engine.state.StoreTasks;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.state.KeyPartitioning;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTransfer;
import dev.penstock.operator.state.StateTransfer.ScanPosition;
import dev.penstock.operator.step.LargeFields;
import dev.penstock.operator.step.LookupEntries;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the children of a removed junction's log, once that has committed its last record. The
 * children share the pages of one scan while they advance together. Until then, it answers for the
 * keys that its backlog lacks. Used only on the event loop.
 */
final class StateExport {
  private static final int MAX_CACHED_PAGE_COUNT = 16;

  /** A request that is not answered yet. */
  private static final class Pending {
    final StateMessage.Request request;
    final Consumer<StateMessage.Answer> reply;
    boolean isFetching;
    boolean isFetched;
    boolean isAnswered;

    Pending(StateMessage.Request request, Consumer<StateMessage.Answer> reply) {
      this.request = request;
      this.reply = reply;
    }
  }

  private record PageKey(KeyPartitioning partitioning, ScanPosition position) {}

  private final StateExchange exchange;
  private final LogWriter writer;
  private final StateAccount account;
  private final RemainingInput remainingInput;
  private final Supplier<@Nullable StateImport> runningImport;
  private final Runnable retry = this::answerRequests;
  private final Map<Long, Pending> pendingById = new LinkedHashMap<>();
  private final SequencedMap<PageKey, StateTransfer.ScanPage> pages = new LinkedHashMap<>();
  private boolean isFinishing;
  private boolean isFinished;
  private boolean isScanning;
  private boolean isClosed;

  /** {@code runningImport} returns the log's own import while that is incomplete. */
  StateExport(
      StateExchange exchange,
      ServingLog log,
      RemainingInput remainingInput,
      Supplier<@Nullable StateImport> runningImport) {
    this.exchange = exchange;
    this.remainingInput = remainingInput;
    this.runningImport = runningImport;
    writer = log.getWriter();
    account = log.getStateAccount();
  }

  void addRequest(StateMessage.Request request, Consumer<StateMessage.Answer> reply) {
    pendingById.putIfAbsent(request.requestId(), new Pending(request, reply));
    answerRequests();
  }

  void answerRequests() {
    if (!isClosed
        && !isFinishing
        && !remainingInput.hasInput()
        && !writer.getState().getStoreTasks().waitIfLent(retry)) {
      isFinishing = true;
      writer.getState().getStoreTasks().finishAll();
      writer.runAfterCommit(() -> {
        isFinished = true;
        exchange.loop.execute(retry);
      });
    }
    if (isClosed) {
      return;
    }
    StateImport own = runningImport.get();
    for (Pending pending :
        own != null && !own.isOpen() ? List.<Pending>of() : List.copyOf(pendingById.values())) {
      if (writer.getState().getStoreTasks().waitIfLent(retry)) {
        return;
      }
      if (pending.isAnswered || !(isFinished || (own == null && isFinal(pending.request)))) {
        continue;
      }
      switch (pending.request.query()) {
        case StateMessage.Open _ -> answerOpening(pending, own);
        case StateMessage.Lookup lookup -> answerLookup(pending, lookup, own);
        case StateMessage.Scan scan -> {
          if (own == null) {
            answerScan(pending, scan);
          }
        }
      }
    }
  }

  void close() {
    isClosed = true;
  }

  /** Returns whether no remaining record can update the state that {@code request} is for. */
  private boolean isFinal(StateMessage.Request request) {
    if (request.recordKeys() == null || !remainingInput.isIndependentOf(request.recordKeys())) {
      return false;
    }
    writer.getState().getStoreTasks().finishAll();
    return true;
  }

  private void answerOpening(Pending pending, @Nullable StateImport own) {
    StateStore store = writer.getState().getStore();
    Set<String> tableNames =
        Sets.union(
            StateTransfer.getTableNames(store), own == null ? Set.of() : own.getTableNames());
    sendAnswer(pending, StateTransfer.copySharedEntries(store), List.copyOf(tableNames), null);
  }

  private void answerLookup(
      Pending pending, StateMessage.Lookup lookup, @Nullable StateImport own) {
    List<byte[]> keys = lookup.keys();
    if (own != null && !pending.isFetching) {
      pending.isFetching = true;
      List<byte[]> absentKeys =
          keys.stream().filter(own.createLookupTest(lookup.tableName())).toList();
      pending.isFetched = absentKeys.isEmpty();
      own.fetchKeys(
          lookup.tableName(),
          absentKeys,
          null,
          () -> {
            pending.isFetched = true;
            answerRequests();
          });
    }
    if (own == null || pending.isFetched) {
      writer
          .getState()
          .callStore(
              exchange.storeWorker,
              store ->
                  StateTransfer.findEntries(store, new LookupEntries(), lookup.tableName(), keys),
              page -> {
                account.updateUsage();
                List<byte[]> remainingKeys = keys.subList(page.keyCount(), keys.size());
                sendAnswer(
                    pending,
                    page.delta(),
                    List.of(),
                    remainingKeys.isEmpty()
                        ? null
                        : new StateMessage.Lookup(lookup.tableName(), remainingKeys));
              },
              () -> {});
    }
  }

  private void answerScan(Pending pending, StateMessage.Scan scan) {
    long generation = writer.getGeneration();
    PageKey key =
        new PageKey(
            scan.partitioning(),
            scan.generation() == generation ? scan.position() : ScanPosition.START);
    StateTransfer.ScanPage page = pages.get(key);
    if (page != null) {
      long childId = pending.request.childId();
      ScanPosition next = page.nextPosition();
      sendAnswer(
          pending,
          page.deltas().get((int) (childId - FlowNode.getNodeKey(childId))),
          List.of(),
          next == null ? null : new StateMessage.Scan(scan.partitioning(), next, generation));
    } else if (!isScanning) {
      startScan(key);
    }
  }

  private void startScan(PageKey key) {
    isScanning = true;
    StateStore store = writer.getState().getStore();
    writer
        .getState()
        .submitStoreTask(
            exchange.storeWorker,
            new StoreTasks.Task() {
              private StateTransfer.@Nullable ScanPage page;

              @Override
              public void run() {
                page =
                    StateTransfer.scanEntries(
                        store,
                        LargeFields::inlineFields,
                        key.position,
                        key.partitioning,
                        exchange.maxPageBytes);
              }

              @Override
              public void finish() {
                isScanning = false;
                pages.put(key, Objects.requireNonNull(page));
                if (pages.size() > MAX_CACHED_PAGE_COUNT) {
                  pages.pollFirstEntry();
                }
                exchange.loop.execute(retry);
              }
            });
  }

  private void sendAnswer(
      Pending pending,
      byte[] delta,
      List<String> tableNames,
      StateMessage.@Nullable Query remainder) {
    StateMessage.Request request = pending.request;
    pending.isAnswered = true;
    Runnable send =
        () -> {
          pendingById.remove(request.requestId());
          pending.reply.accept(
              new StateMessage.Answer(
                  request.childId(), request.requestId(), delta, tableNames, remainder));
        };
    if (isFinished) {
      send.run();
    } else {
      writer.runAfterCommit(send);
    }
  }
}
