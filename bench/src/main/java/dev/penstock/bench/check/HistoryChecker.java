package dev.penstock.bench.check;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.Digest;
import dev.penstock.bench.history.History;
import dev.penstock.bench.history.SinkHistory;
import dev.penstock.bench.history.SourceHistory;
import dev.penstock.bench.history.Violations;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Tests the promises P1 to P12 on the client records of one run. Deterministic. */
public final class HistoryChecker {
  private static final long SECOND_NANOS = 1_000_000_000L;

  private HistoryChecker() {}

  /** Checks a complete history; throws an IllegalArgumentException if a part is missing. */
  public static Verdict checkHistory(History history) {
    ControlHistory control = getControl(history);
    Violations violations = new Violations();
    history.sources().forEach(source -> source.violations().forEach(violations::addGroup));
    history.sinks().forEach(sink -> sink.violations().forEach(violations::addGroup));
    new OutputCheck(history, control.startNanos(), violations).checkOutputs();
    List<CommittedChange> committed = new ChangeCheck(history, control, violations).checkChanges();
    Timeline timeline = new Timeline(control);
    TimingCheck timing = new TimingCheck(history, control, timeline, committed, violations);
    Verdict.Changes changes = timing.checkStalls();
    Verdict.Isolation isolation = timing.checkIsolation();
    List<Verdict.Containment> containment = timing.checkContainment();
    List<Verdict.Overload> overloads =
        timing.checkOverloads(
            includesTime -> measureLatency(history.sinks(), timeline, includesTime));
    long readingCount =
        history.sources().stream().mapToLong(SourceHistory::acknowledgedCount).sum();
    List<SinkHistory> sinks = history.sinks();
    ControlHistory.Usage usage = control.usage();
    return new Verdict(
        control.workload(),
        violations.listGroups(),
        readingCount,
        readingCount * 1e9 / (control.endNanos() - control.startNanos()),
        sinks.stream().flatMap(sink -> sink.delivered().stream()).mapToLong(Digest::count).sum(),
        sinks.stream().mapToLong(sink -> sink.duplicateCount() + sink.unverifiedCount()).sum(),
        sinks.stream().mapToLong(SinkHistory::unverifiedCount).sum(),
        measureLatency(sinks, timeline, _ -> true),
        sinks.stream().mapToLong(SinkHistory::maxExcludedMicros).max().orElse(0) / 1e3,
        changes,
        isolation,
        timing.measureFaults(),
        containment,
        overloads,
        usage,
        usage == null || usage.cpuSeconds() == 0 ? 0 : usage.readingCount() / usage.cpuSeconds(),
        (sinks.stream().mapToLong(SinkHistory::clockErrorNanos).max().orElse(0)
                + history.sources().stream()
                    .mapToLong(SourceHistory::clockErrorNanos)
                    .max()
                    .orElse(0))
            / 1e6,
        Trend.listTrends(
            control,
            period ->
                measureLatency(
                    sinks, timeline, nanos -> Trend.findPeriod(control, nanos) == period)),
        SlowWindow.listSlowest(history, control));
  }

  private static ControlHistory getControl(History history) {
    if (history.controls().size() != 1) {
      throw new IllegalArgumentException(
          "Expected the history of one coordinator: coordinatorCount=" + history.controls().size());
    }
    ControlHistory control = history.controls().getFirst();
    if (history.sources().size() != control.sourceCount()
        || history.sinks().size() != control.sinkCount()) {
      throw new IllegalArgumentException(
          "Incomplete history: sourceCount=%d of %d, sinkCount=%d of %d"
              .formatted(
                  history.sources().size(),
                  control.sourceCount(),
                  history.sinks().size(),
                  control.sinkCount()));
    }
    return control;
  }

  private static Distribution measureLatency(
      List<SinkHistory> sinks, Timeline timeline, LongPredicate includesTime) {
    Histogram total = new Histogram(2);
    for (SinkHistory sink : sinks) {
      for (SinkHistory.SecondLatency second : sink.seconds()) {
        long startNanos = second.second() * SECOND_NANOS;
        Timeline.Window window = timeline.getWindow(startNanos, startNanos + SECOND_NANOS);
        if (window.start() < window.end()
            && !timeline.isFaulted(window)
            && includesTime.test(startNanos)) {
          try {
            total.add(
                Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(second.compressedHistogram()), 0));
          } catch (DataFormatException e) {
            throw new IllegalArgumentException("Corrupt histogram: second=" + second.second(), e);
          }
        }
      }
    }
    return Distribution.of(total);
  }
}
