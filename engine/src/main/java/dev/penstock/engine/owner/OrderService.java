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
 *
 * <p>Rows are granted in stream order, with one exception. A segment's predecessors can wait for
 * the older rows that a sort still holds, which follow the segment's own in the stream. While a
 * segment waits, all rows from its revision on are therefore deferred until the older ones are
 * delivered.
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

    /** That of the group, and the value that the lane has been sent. */
    long deferredRevision = Long.MAX_VALUE;

    long sentDeferredRevision = Long.MAX_VALUE;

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
      if (queues != null && row.revision < deferredRevision) {
        row.isEligible = false;
        row.range =
            ranges.stream()
                .filter(range -> range.containsRevision(row.revision))
                .findAny()
                .orElse(null);
        ineligibleRows.add(row);
        queues.addRow(row);
      }
    }
  }

  private record Group(SharedSink sink, KeyQueues<Session> queues, long deferredRevision) {}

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
      if (session.queues != null && row.revision < session.deferredRevision) {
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
    if (groups == null
        || groups.stream()
            .anyMatch(group -> group.deferredRevision != findDeferredRevision(group.sink))) {
      groups = sinks.stream().map(this::createGroup).toList();
    }
    for (Group group : groups) {
      markEligibleRows(group);
      group.queues().grantRows(OrderService::grantRow);
    }
    for (Session session : sessions.values()) {
      if (!session.grantedRowIds.isEmpty()
          || session.deferredRevision != session.sentDeferredRevision) {
        session.sentDeferredRevision = session.deferredRevision;
        responses.send(
            session.server,
            Network.Lane.LIVE,
            new LogResponse.RowsGranted(
                logId,
                session.sessionId,
                List.copyOf(session.grantedRowIds),
                session.deferredRevision));
        session.grantedRowIds.clear();
      }
    }
  }

  private Group createGroup(SharedSink sink) {
    KeyQueues<Session> queues = new KeyQueues<>();
    long deferredRevision = findDeferredRevision(sink);
    for (SharedSink.Member member : sink.members()) {
      Session session = findSession(member);
      if (session != null) {
        session.queues = queues;
        session.deferredRevision =
            isUnaffected(member, session, deferredRevision) ? Long.MAX_VALUE : deferredRevision;
        session.ineligibleRows.clear();
        session.ranges = member.ranges();
        session.rowsById.values().forEach(session::enqueueRow);
      }
    }
    return new Group(sink, queues, deferredRevision);
  }

  /** Returns whether {@code member} gets every record, in segments from before {@code revision}. */
  private static boolean isUnaffected(SharedSink.Member member, Session session, long revision) {
    return member.copyRevision() != 0
        && session.unrepairedRevision <= member.copyRevision()
        && member.ranges().getLast().lastOpenRevision() < revision;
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
                        row.revisions, revisions -> computeLimit(group, revisions)))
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
  private RowOrder computeLimit(Group group, RevisionRange revisions) {
    boolean passesDeferredSegments = revisions.oldestHeldRevision() < group.deferredRevision;
    return group.sink.members().stream()
        .filter(member ->
            !passesDeferredSegments
                || getProgress(member).oldestRevision() < group.deferredRevision)
        .map(member -> computeLimit(member, revisions.barrierRevision()))
        .min(RowOrder::compareTo)
        .orElse(RowOrder.MAX);
  }

  private long findDeferredRevision(SharedSink sink) {
    return sink.members().stream()
        .mapToLong(member -> getProgress(member).waitingRevision())
        .filter(waiting -> waiting > 0)
        .sorted()
        .distinct()
        .filter(waiting ->
            sink.members().stream().anyMatch(member -> hasUndeliveredRows(member, waiting - 1)))
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns whether {@code member} can have undelivered rows up to {@code revision}. */
  private boolean hasUndeliveredRows(SharedSink.Member member, long revision) {
    Session session = findSession(member);
    return (getProgress(member).oldestRevision() <= revision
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
