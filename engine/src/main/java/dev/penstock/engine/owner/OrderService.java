package dev.penstock.engine.owner;

import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.engine.protocol.RowOrder;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.SharedSink;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Tells the members of a partition's {@link SharedSink}s which rows they may send. It stores
 * nothing: after a reset or a failover, each lane reports its undelivered rows again.
 */
final class OrderService {
  private record MemberKey(long nodeKey, String destination) {}

  /** What one lane has reported. */
  private static final class Session {
    final String server;
    final long sessionId;
    final long generation;
    final long unrepairedRevision;
    final Map<Long, KeyQueues.Row<Session>> rowsById = new LinkedHashMap<>();
    final SequencedSet<KeyQueues.Row<Session>> ineligibleRows = new LinkedHashSet<>();
    final List<Long> grantedRowIds = new ArrayList<>();
    long nextSequence;

    /** The member's last {@code copyRevision} before which all rows were delivered. */
    long independentRevision;

    LogRequest.LaneProgress progress = LogRequest.LaneProgress.NONE;

    /** Null unless the slice lists the lane as a member. */
    @Nullable KeyQueues<Session> queues;

    List<SharedSink.Range> ranges = List.of();

    Session(String server, LogRequest.ReportRows first) {
      this.server = server;
      sessionId = first.sessionId();
      generation = first.generation();
      unrepairedRevision = first.unrepairedRevision();
    }

    void enqueueRow(KeyQueues.Row<Session> row) {
      if (queues != null) {
        row.isEligible = false;
        row.isCopy = ranges.stream().anyMatch(range -> range.containsRevision(row.revision));
        ineligibleRows.add(row);
        queues.addRow(row);
      }
    }
  }

  private record Group(SharedSink sink, KeyQueues<Session> queues) {}

  private final EventLoop loop;
  private final long logId;
  private final Network.Endpoint<LogResponse> responses;
  private final Map<MemberKey, Session> sessions = new LinkedHashMap<>();
  private List<SharedSink> sinks = List.of();

  /** Null if the sinks or the sessions have changed. */
  private @Nullable List<Group> groups;

  private boolean isScheduled;

  OrderService(EventLoop loop, long logId, Network.Endpoint<LogResponse> responses) {
    this.loop = loop;
    this.logId = logId;
    this.responses = responses;
  }

  void setSinks(List<SharedSink> newSinks) {
    if (!newSinks.equals(sinks)) {
      sinks = newSinks;
      invalidateGroups();
    }
  }

  void applyReport(String server, LogRequest.ReportRows report) {
    MemberKey key = new MemberKey(report.nodeKey(), report.destination());
    Session session = sessions.get(key);
    if (report.sequence() == 0 && (session == null || session.generation <= report.generation())) {
      session = new Session(server, report);
      sessions.put(key, session);
      invalidateGroups();
    }
    if (session == null
        || session.sessionId != report.sessionId()
        || session.nextSequence != report.sequence()) {
      return;
    }
    session.nextSequence++;
    session.progress = report.progress();
    for (long rowId : report.deliveredRowIds()) {
      KeyQueues.Row<Session> row = Objects.requireNonNull(session.rowsById.remove(rowId));
      if (session.queues != null) {
        session.ineligibleRows.remove(row);
        session.queues.finishRow(row);
      }
    }
    for (LogRequest.PendingRow pending : report.addedRows()) {
      KeyQueues.Row<Session> row = new KeyQueues.Row<>(session, pending);
      session.rowsById.put(row.rowId, row);
      session.enqueueRow(row);
    }
    scheduleGrants();
  }

  void endSession(long sessionId) {
    if (sessions.values().removeIf(session -> session.sessionId == sessionId)) {
      invalidateGroups();
    }
  }

  void removeServer(String server) {
    if (sessions.values().removeIf(session -> session.server.equals(server))) {
      invalidateGroups();
    }
  }

  void close() {
    sessions.clear();
    setSinks(List.of());
  }

  private void invalidateGroups() {
    groups = null;
    for (Session session : sessions.values()) {
      session.queues = null;
      session.ineligibleRows.clear();
    }
    scheduleGrants();
  }

  private void scheduleGrants() {
    if (!isScheduled) {
      isScheduled = true;
      loop.execute(this::sendGrants);
    }
  }

  private void sendGrants() {
    isScheduled = false;
    if (groups == null) {
      groups = sinks.stream().map(this::createGroup).toList();
    }
    for (Group group : groups) {
      markEligibleRows(group);
      group.queues().grantRows(OrderService::grantRow);
    }
    for (Session session : sessions.values()) {
      if (!session.grantedRowIds.isEmpty()) {
        responses.send(
            session.server,
            Network.Lane.LIVE,
            new LogResponse.RowsGranted(
                logId, session.sessionId, List.copyOf(session.grantedRowIds)));
        session.grantedRowIds.clear();
      }
    }
  }

  private Group createGroup(SharedSink sink) {
    KeyQueues<Session> queues = new KeyQueues<>();
    for (SharedSink.Member member : sink.members()) {
      Session session = findSession(member);
      if (session != null) {
        session.queues = queues;
        session.ranges = member.ranges();
        session.rowsById.values().forEach(session::enqueueRow);
      }
    }
    return new Group(sink, queues);
  }

  private void markEligibleRows(Group group) {
    Map<RevisionRange, RowOrder> limitsByRevisions = new HashMap<>();
    for (SharedSink.Member member : group.sink().members()) {
      Session session = findSession(member);
      while (session != null && !session.ineligibleRows.isEmpty()) {
        KeyQueues.Row<Session> row = session.ineligibleRows.getFirst();
        if (row.revisions.barrierRevision() > group.sink().barrierRevision()) {
          break;
        }
        long copyRevision = Math.max(member.copyRevision(), session.unrepairedRevision);
        // Earlier rows, from a segment behind a window, would wait for their own delivery.
        if (member.copyRevision() != 0 && row.revision >= copyRevision) {
          if (session.independentRevision < copyRevision
              && !isDeliveredBefore(group.sink(), copyRevision, row.order.recordNumber())) {
            break;
          }
          session.independentRevision = copyRevision;
          grantRow(row);
        } else if (row.getRequiredProgress()
                .compareTo(
                    limitsByRevisions.computeIfAbsent(
                        row.revisions, revisions -> computeLimit(group.sink(), revisions)))
            > 0) {
          break;
        }
        group.queues().markEligible(session.ineligibleRows.removeFirst());
      }
    }
  }

  /**
   * Returns the order below which the members have reported all rows, where the stream has {@code
   * revisions}.
   */
  private RowOrder computeLimit(SharedSink sink, RevisionRange revisions) {
    return sink.members().stream()
        .filter(member -> !mayAwaitHeldRows(sink, getProgress(member), revisions))
        .map(member -> computeLimit(member, revisions.barrierRevision()))
        .min(RowOrder::compareTo)
        .orElse(RowOrder.MAX);
  }

  /**
   * Returns whether a lane's predecessors may wait for older rows of the sink that a junction
   * upstream still holds at {@code revisions}. Those follow in the stream, so no row there can wait
   * for the lane.
   */
  private boolean mayAwaitHeldRows(
      SharedSink sink, LogRequest.LaneProgress progress, RevisionRange revisions) {
    long revision = progress.passedRevision();
    return progress.awaitsPredecessors()
        && revisions.oldestHeldRevision() <= revision
        && sink.members().stream().anyMatch(other -> hasUndeliveredRows(other, revision));
  }

  /** Returns whether {@code member} can have undelivered rows up to {@code revision}. */
  private boolean hasUndeliveredRows(SharedSink.Member member, long revision) {
    Session session = findSession(member);
    return (getProgress(member).passedRevision() < revision
            && !computeLimit(member, revision).equals(RowOrder.MAX))
        || (session != null
            && session.rowsById.values().stream().anyMatch(row -> row.revision <= revision));
  }

  private LogRequest.LaneProgress getProgress(SharedSink.Member member) {
    Session session = findSession(member);
    return session == null ? LogRequest.LaneProgress.NONE : session.progress;
  }

  private RowOrder computeLimit(SharedSink.Member member, long revision) {
    LogRequest.LaneProgress progress = getProgress(member);
    return member.ranges().stream()
            .anyMatch(range ->
                range.firstOpenRevision() <= revision
                    && range.lastOpenRevision() > progress.passedRevision())
        ? progress.nextRow()
        : RowOrder.MAX;
  }

  /**
   * Returns whether all rows below {@code revision} are delivered. They precede {@code endNumber}.
   */
  private boolean isDeliveredBefore(SharedSink sink, long revision, long endNumber) {
    return sink.members().stream()
        .allMatch(member -> {
          Session session = findSession(member);
          return (session == null || session.rowsById.isEmpty())
              ? computeLimit(member, revision - 1).recordNumber() >= endNumber
              : session.rowsById.values().iterator().next().revision >= revision;
        });
  }

  private @Nullable Session findSession(SharedSink.Member member) {
    return sessions.get(new MemberKey(member.nodeKey(), member.destination()));
  }

  private static void grantRow(KeyQueues.Row<Session> row) {
    if (!row.isGranted) {
      row.isGranted = true;
      row.sender.grantedRowIds.add(row.rowId);
    }
  }
}
