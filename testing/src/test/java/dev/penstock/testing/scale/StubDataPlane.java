package dev.penstock.testing.scale;

import dev.penstock.log.LogAssignment;
import dev.penstock.log.LogStatus;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceConsumer;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Answers a slice as a healthy data plane would, without logs or tasks. Used on one event loop. */
final class StubDataPlane implements SliceConsumer {
  static final long INCARNATION = 1;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final String name;
  private final EventLoop loop;
  private final Map<List<Long>, Long> barrierRevisionsByFlow;
  private final Consumer<Report> reporter;
  private final Map<String, SliceItem> items = new HashMap<>();
  private Set<Report> sentReports = Set.of();

  /** {@code barrierRevisionsByFlow} is thread-safe and shared by all servers. */
  StubDataPlane(
      String name,
      EventLoop loop,
      Map<List<Long>, Long> barrierRevisionsByFlow,
      Consumer<Report> reporter) {
    this.name = name;
    this.loop = loop;
    this.barrierRevisionsByFlow = barrierRevisionsByFlow;
    this.reporter = reporter;
    loop.schedule(POLL_NANOS, this::pollReports);
  }

  @Override
  public void applySlice(List<SliceItem> upserts, List<SliceItem> removals) {
    removals.forEach(item -> items.remove(item.getKey()));
    upserts.forEach(item -> items.put(item.getKey(), item));
    sendNewReports();
  }

  @Override
  public List<Report> collectReports() {
    List<Report> reports = new ArrayList<>();
    for (SliceItem item : items.values()) {
      switch (item) {
        case SliceItem.Preparation preparation ->
            reports.add(new Report.Prepared(preparation.preparationId(), List.of()));
        case SliceItem.Log log when isPrimary(log) ->
            reports.add(createLogReport(log.assignment()));
        case SliceItem.PendingChange change -> addBarrierReports(change, reports);
        case SliceItem.Flow flow -> addSegmentReports(flow, reports);
        default -> {}
      }
    }
    return reports;
  }

  private void pollReports() {
    sendNewReports();
    loop.schedule(POLL_NANOS, this::pollReports);
  }

  private void sendNewReports() {
    Set<Report> reports = new HashSet<>(collectReports());
    reports.stream().filter(report -> !sentReports.contains(report)).forEach(reporter);
    sentReports = reports;
  }

  private boolean isPrimary(SliceItem.Log log) {
    return log.assignment().primary().equals(name);
  }

  private static Report createLogReport(LogAssignment log) {
    Map<String, Long> caughtUp = new TreeMap<>();
    Stream.of(log.replicas(), log.nextReplicas(), log.learners())
        .flatMap(List::stream)
        .forEach(server -> caughtUp.put(server, INCARNATION));
    return new Report.LogChanged(
        new LogStatus(log.logId(), log.generation(), true, caughtUp, List.of(), false, List.of()));
  }

  /** Every ingestor has one partition, whose id is the ingestor's key. */
  private void addBarrierReports(SliceItem.PendingChange change, List<Report> reports) {
    for (Barrier barrier : change.barriers()) {
      if (items.get("log/" + barrier.ingestorKey()) instanceof SliceItem.Log log
          && isPrimary(log)) {
        for (Barrier.FlowChange flow : barrier.flows()) {
          barrierRevisionsByFlow.merge(
              List.of(flow.nodeKey(), barrier.ingestorKey()), barrier.revision(), Math::max);
        }
        reports.add(new Report.BarrierDurable(barrier.ingestorKey(), barrier.revision()));
        if (barrier.ingestor() == null) {
          reports.add(new Report.NoReceipts(barrier.ingestorKey(), false));
        }
      }
    }
  }

  private void addSegmentReports(SliceItem.Flow flow, List<Report> reports) {
    long revision =
        barrierRevisionsByFlow.getOrDefault(List.of(flow.nodeKey(), flow.ingestorKey()), 0L);
    for (SliceItem.Segment segment : flow.segments()) {
      if (segment.openRevision() < revision) {
        reports.add(
            new Report.SegmentFinished(
                new CursorKey(flow.nodeKey(), flow.ingestorKey(), segment.openRevision()), 0));
      }
    }
  }
}
