package dev.penstock.engine.owner;

import dev.penstock.engine.api.Claim;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.NodeActivity;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.log.ReplicatedLog;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.Cost;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A log on its primary, for one generation: the writer and the services that consumers use. */
public final class ServingLog {
  private final EventLoop loop;
  private final LogWriter writer;
  private final Network.Endpoint<LogResponse> responses;
  private final Checkpointer checkpointer;
  private final CursorService cursors;
  private final LeaseService leases;
  private final OrderService order;
  private final Publisher publisher;
  private final DeadLetterStore deadLetters;
  private final DelayedCursors delayedCursors;
  private final UsageMeter usage;
  private final StateAccount stateAccount;

  private final Set<String> clientServers = new LinkedHashSet<>();
  private SliceItem.Log item;
  private boolean hasCommitted;
  private long lastCommitNanos;

  ServingLog(
      EventLoop loop,
      String localName,
      Network.Endpoint<LogResponse> responses,
      SliceItem.Log item,
      ReplicatedLog log,
      LogState state,
      LargeEntryPacer pacer,
      StateAccount stateAccount) {

    this.loop = loop;
    this.stateAccount = stateAccount;
    this.responses = responses;
    this.item = item;
    writer =
        new LogWriter(
            log,
            state,
            item.recovery(),
            updates -> {
              state.observeClocks(loop);
              onAppend(updates);
            });
    checkpointer = new Checkpointer(loop, writer, stateAccount.getStoreWorker());
    cursors = new CursorService(loop, writer, responses);
    leases = new LeaseService(loop, log, cursors, responses);
    order = new OrderService(loop, log.getLogId(), responses);
    order.setSinks(item.sharedSinks());
    publisher =
        new Publisher(
            loop,
            writer,
            pacer,
            () -> Math.min(this.item.maxBacklogBytes(), writer.getLog().estimateLimitBytes()),
            localName,
            responses);
    deadLetters = new DeadLetterStore(loop, writer);
    delayedCursors =
        new DelayedCursors(
            loop,
            writer,
            responses,
            partitionId -> log.isOutOfSpace() || isBacklogFull(partitionId));
    usage = new UsageMeter(loop, writer, delayedCursors);
    writer.finishRetiredCursors();
  }

  /** Passes the head of the log's own stream to {@code onHead}, as a linearizable read. */
  public void readHead(Consumer<Mark> onHead) {
    Mark head = writer.getState().getStream(getLogId()).head();
    writer.getLog().confirmGeneration(() -> writer.runAfterCommit(() -> onHead.accept(head)));
  }

  public long getLogId() {
    return writer.getLog().getLogId();
  }

  public long getNodeKey() {
    return FlowNode.getNodeKey(getLogId());
  }

  public SliceItem.Log getItem() {
    return item;
  }

  /** Reports a log that has restarted empty. */
  public void requestRecovery(Consumer<Report> reports) {
    if (getItem().recovery() == null) {
      reports.accept(new Report.LogEmptied(getLogId(), writer.getGeneration()));
    }
  }

  public LogWriter getWriter() {
    return writer;
  }

  public DeadLetterStore getDeadLetters() {
    return deadLetters;
  }

  public Inspector.LogUsage getUsage(@Nullable NavigableSet<Long> splitRevisions) {
    return usage.measure(item, splitRevisions);
  }

  /** Reports the records since the previous call, and the current backlogs. */
  public void takeActivity(Consumer<NodeActivity> output) {
    usage.takeActivity(item, output);
  }

  /**
   * Runs {@code onCommit} once the fences that {@link Inspector#fenceCursors} describes are
   * durable.
   */
  public void fenceCursors(List<Claim> claims, Runnable onCommit) {
    cursors.appendFences(claims);
    writer.runAfterCommit(onCommit);
  }

  /** Counts one request of a source towards the log's cost. */
  public void countRequest() {
    usage.onRequest();
  }

  /** Returns the log's cost since the previous call, without that of its task. */
  public Cost takeCost() {
    return usage.takeCost();
  }

  /** Returns whether the log refuses new records. If so, it tries to release older ones. */
  public boolean isLogFull() {
    boolean isFull = writer.getLog().isFull();
    if (isFull) {
      checkpointer.scheduleCheck();
    }
    return isFull;
  }

  /**
   * Returns whether the log's task may append for the partition although the log is out of space.
   * Consuming its input frees the logs upstream, whose backlog may be what fills the disk. So it
   * continues while its consumers and its checkpoints keep up.
   */
  public boolean mayUseDiskReserve(long partitionId) {
    LogState state = writer.getState();
    long reserveBytes = writer.getLog().getDiskReserveBytes(state.getSizeBytes());
    return state.getUnreadBytes(partitionId) * state.getStreams().size() < reserveBytes
        && (!checkpointer.isCheckpointOverdue(reserveBytes) || isBehindOldestBacklog(partitionId));
  }

  /**
   * Returns whether the partition lags the one whose backlog prevents a release. That backlog's
   * consumer may wait for this partition's barrier, or for another log, which this partition's
   * backlog fills in turn. In every such cycle one log has a lagging partition, and its lag bounds
   * what it appends.
   */
  private boolean isBehindOldestBacklog(long partitionId) {
    LogState state = writer.getState();
    return state.getCursors().getAll().stream()
        .filter(cursor -> state.getUnreadBytes(cursor.key().partitionId()) > 0)
        .min(Comparator.comparingLong(cursor -> cursor.mark().nextOffset()))
        .map(cursor -> cursor.key().partitionId())
        .filter(
            id -> id != partitionId && isBehind(state.getStream(partitionId), state.getStream(id)))
        .isPresent();
  }

  /** The clocks of two partitions can differ, so an unread barrier also counts. */
  private boolean isBehind(StateUpdate.StreamState stream, StateUpdate.StreamState other) {
    return stream.head().ingestTimeNanos() <= other.head().ingestTimeNanos()
        || stream.barrierRevision()
            < Math.min(other.barrierRevision(), publisher.getActiveRevision(stream.partitionId()));
  }

  /** Returns whether the partition's records have reached {@code maxBacklog} in this log. */
  public boolean isBacklogFull(long partitionId) {
    return writer.getState().getUnreadBytes(partitionId) >= item.maxBacklogBytes();
  }

  public StateAccount getStateAccount() {
    return stateAccount;
  }

  /** Tells the partition's subscribers that {@code revision} is active. */
  public void publishActiveRevision(long partitionId, long revision) {
    publisher.publishActiveRevision(partitionId, revision);
  }

  /**
   * Reads as {@link Inspector#readEntries} describes. The page's {@code nextOffset} skips entries
   * that are no longer readable, and its {@code startOffset} then says so.
   */
  public void readEntries(long offset, int maxBytes, Consumer<Inspector.EntryPage> callback) {
    ReplicatedLog log = writer.getLog();
    Mark head =
        writer.getState().getStreams().stream()
            .map(StateUpdate.StreamState::head)
            .max(Comparator.comparingLong(Mark::nextOffset))
            .orElse(Mark.START);
    Mark ownHead = writer.getState().getStream(log.getLogId()).head();
    readEntries(
        log,
        ownHead.revisions() == null ? head : ownHead,
        Math.min(head.nextOffset(), log.getCommitOffset()),
        offset,
        maxBytes,
        callback);
  }

  static void readEntries(
      ReplicatedLog log,
      Mark head,
      long endOffset,
      long offset,
      int maxBytes,
      Consumer<Inspector.EntryPage> callback) {
    OffsetRanges deleted = log.findDeletedOffsets();
    long readOffset = deleted.findNextAbsent(offset);
    long startOffset = readOffset > offset ? readOffset : deleted.findNextAbsent(0);
    if (maxBytes == 0 || readOffset >= endOffset) {
      callback.accept(
          new Inspector.EntryPage(startOffset, head, endOffset, readOffset, List.of(), deleted));
      return;
    }
    log.getRetention()
        .readEntries(
            readOffset,
            maxBytes,
            payloads ->
                callback.accept(
                    new Inspector.EntryPage(
                        payloads.isEmpty() ? readOffset + 1 : startOffset,
                        head,
                        endOffset,
                        readOffset + Math.max(1, payloads.size()),
                        payloads.stream()
                            .filter(payload -> EntryFormat.readPartitionId(payload) != 0)
                            .map(EntryFormat::removeUpdates)
                            .toList(),
                        deleted)));
  }

  void setItem(SliceItem.Log newItem) {
    item = newItem;
    order.setSinks(item.sharedSinks());
  }

  void handleRequest(String server, LogRequest request) {
    clientServers.add(server);
    switch (request) {
      case LogRequest.Subscribe subscribe -> publisher.subscribe(server, subscribe);
      case LogRequest.GrantCredit credit -> publisher.grantCredit(server, credit);
      case LogRequest.Unsubscribe unsubscribe -> publisher.unsubscribe(server, unsubscribe);
      case LogRequest.OpenCursor open -> cursors.openCursor(server, open);
      case LogRequest.AdvanceCursors advance -> cursors.advanceCursors(advance);
      case LogRequest.FinishCursor finish -> cursors.finishCursor(server, finish);
      case LogRequest.ReadCursor read -> cursors.readCursor(server, read.key());
      case LogRequest.WatchCursor watch -> cursors.watchCursor(server, watch);
      case LogRequest.RenewLeases renewal -> leases.renewLeases(server, renewal);
      case LogRequest.DeclareDelay delay -> delayedCursors.declareDelay(server, delay);
      case LogRequest.ReportRows report -> order.applyReport(server, report);
      case LogRequest.EndRowReports end -> order.endSession(end.sessionId());
      // The data plane passes these to the partition or task.
      case LogRequest.RequestHeartbeat _,
          LogRequest.PaceEntries _,
          LogRequest.ReadHead _,
          LogRequest.ReadAvailability _,
          LogRequest.ReadOutages _,
          LogRequest.ReadIngestTime _ -> {}
      case LogRequest.AppendLetters append ->
          deadLetters.appendLetters(
              append,
              accepted ->
                  responses.send(
                      server,
                      Network.Lane.LIVE,
                      new LogResponse.LettersAppended(getLogId(), append.requestId(), accepted)));
    }
  }

  public boolean hasCommittedWithin(long periodNanos) {
    return hasCommitted && loop.getMonotonicNanos() - lastCommitNanos < periodNanos;
  }

  void onCommit() {
    hasCommitted = true;
    lastCommitNanos = loop.getMonotonicNanos();
    publisher.onCommit();
    writer.onCommit();
  }

  void removeServer(String server) {
    if (clientServers.remove(server)) {
      publisher.removeServer(server);
      cursors.removeServer(server);
      order.removeServer(server);
    }
  }

  void close() {
    checkpointer.close();
    deadLetters.close();
    cursors.close();
    leases.close();
    delayedCursors.close();
    usage.close();
    order.close();
    publisher.close();
    clientServers.forEach(server ->
        responses.send(server, Network.Lane.LIVE, new LogResponse.NotServing(getLogId())));
  }

  private void onAppend(List<StateUpdate> updates) {
    checkpointer.scheduleCheck();
    cursors.onAppend(updates);
    usage.onAppend();
  }
}
