package dev.penstock.bench.check;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.History;
import dev.penstock.bench.history.Promise;
import dev.penstock.bench.history.SinkHistory;
import dev.penstock.bench.history.SourceHistory;
import dev.penstock.bench.history.Violations;
import dev.penstock.bench.reference.AffectedFlows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Measures stalls and isolation from the latency maxima of each flow and slot: P9, P11, P12. */
final class TimingCheck {
  private static final double MAX_STALL_DURING_FAULT_MS = 2000;
  private static final long SECOND_NANOS = 1_000_000_000L;

  /** With fewer samples in either period, a p99 is merely the maximum. */
  private static final int MIN_PERCENTILE_SAMPLE_COUNT = 100;

  private record Stall(CommittedChange change, double millis) {}

  private final History history;
  private final ControlHistory control;
  private final List<CommittedChange> changes;
  private final Violations violations;
  private final Timeline timeline;
  private final Map<CommittedChange.SinkFlow, SinkHistory.FlowLatency> flows =
      new LinkedHashMap<>();

  /** For each flow, the slots in which it is in the scope of a change. */
  private final Map<CommittedChange.SinkFlow, BitSet> inScope = new HashMap<>();

  TimingCheck(
      History history,
      ControlHistory control,
      Timeline timeline,
      List<CommittedChange> committed,
      Violations violations) {
    this.history = history;
    this.control = control;
    this.timeline = timeline;
    this.violations = violations;
    changes =
        committed.stream()
            .filter(change -> change.request().submitNanos() >= control.measureNanos())
            .toList();
    for (SinkHistory sink : history.sinks()) {
      sink.flows()
          .forEach(flow ->
              flows.put(new CommittedChange.SinkFlow(flow.ingestor(), flow.destination()), flow));
    }
    for (CommittedChange change : changes) {
      Timeline.Window window = timeline.getWindow(change.request());
      change
          .scopeSinks()
          .forEach(flow ->
              inScope.computeIfAbsent(flow, _ -> new BitSet()).set(window.start(), window.end()));
    }
  }

  Verdict.Changes checkStalls() {
    List<Double> activations = new ArrayList<>();
    List<Stall> stalls = new ArrayList<>();
    List<Double> comparableStalls = new ArrayList<>();
    List<Double> controlStalls = new ArrayList<>();
    List<Double> rawMaxima = new ArrayList<>();
    List<Double> stallsDuringFault = new ArrayList<>();
    for (CommittedChange change : changes) {
      ControlHistory.Change request = change.request();
      activations.add((request.finishNanos() - request.submitNanos()) / 1e6);
      Timeline.Window window = timeline.getWindow(request);
      int[] maxMicros = mergeFlows(change.scopeSinks());
      double rawMaximum = Timeline.findMaximum(maxMicros, window) / 1e3;
      if (rawMaximum == 0) {
        continue;
      }
      double stall = subtractBaseline(rawMaximum, maxMicros, window.end() - window.start());
      double limit = control.getMaxDelayMillis();
      if (timeline.isFaulted(window)) {
        limit = MAX_STALL_DURING_FAULT_MS;
        stallsDuringFault.add(stall);
      } else {
        stalls.add(new Stall(change, stall));
        rawMaxima.add(rawMaximum);
        double[] quietMaxima = timeline.listQuietMaxima(maxMicros, window.end() - window.start());
        if (quietMaxima.length > 0) {
          comparableStalls.add(stall);
          double quietMaximum = quietMaxima[controlStalls.size() % quietMaxima.length];
          controlStalls.add(
              subtractBaseline(quietMaximum, maxMicros, window.end() - window.start()));
        }
      }
      if (stall > limit) {
        violations.addTimingViolation(
            Promise.P11,
            "Change stall of %.1f ms: id=%s, kind=%s, submitted=%.1fs, limit=%.0f ms"
                .formatted(
                    stall,
                    request.id(),
                    request.kind(),
                    toRunSeconds(request.submitNanos()),
                    limit));
      }
    }
    return new Verdict.Changes(
        Distribution.of(activations),
        Distribution.of(stalls.stream().map(Stall::millis).toList()),
        Distribution.of(comparableStalls),
        Distribution.of(controlStalls),
        Distribution.of(rawMaxima),
        Distribution.of(
            timeline.listQuietMaxima(
                mergeFlows(flows.keySet()),
                (int) Math.ceilDiv(Timeline.WINDOW_TAIL_NANOS, control.slotNanos()))),
        Distribution.of(stallsDuringFault),
        stalls.stream()
            .collect(
                Collectors.groupingBy(
                    stall -> stall.change.request().kind(),
                    TreeMap::new,
                    Collectors.collectingAndThen(
                        Collectors.mapping(Stall::millis, Collectors.toList()), Distribution::of))),
        stalls.stream()
            .sorted(Comparator.comparingDouble(Stall::millis).reversed())
            .limit(SlowWindow.WINDOW_COUNT)
            .map(stall -> explainChange(stall.change))
            .toList());
  }

  private SlowWindow explainChange(CommittedChange change) {
    Timeline.Window window = timeline.getWindow(change.request());
    SlowWindow.Peak peak =
        change.scopeSinks().stream()
            .map(flows::get)
            .filter(Objects::nonNull)
            .map(flow -> timeline.findPeak(flow, window))
            .max(Comparator.comparingInt(SlowWindow.Peak::micros))
            .orElseThrow();
    return SlowWindow.explainPeak(peak, change.request().kind(), history.delays(), control);
  }

  List<Verdict.FaultStall> measureFaults() {
    int[] maxMicros = mergeFlows(flows.keySet());
    List<Verdict.FaultStall> stalls = new ArrayList<>();
    for (ControlHistory.Fault fault : control.faults()) {
      double rawMaximum = Timeline.findMaximum(maxMicros, timeline.getWindow(fault)) / 1e3;
      double stall =
          subtractBaseline(
              rawMaximum, maxMicros, (int) Math.ceilDiv(SECOND_NANOS, control.slotNanos()));
      stalls.add(
          new Verdict.FaultStall(
              fault.kind(), fault.server(), toRunSeconds(fault.startNanos()), rawMaximum, stall));
    }
    return stalls;
  }

  Verdict.Isolation checkIsolation() {
    BitSet changing = new BitSet();
    for (CommittedChange change : changes) {
      Timeline.Window window = timeline.getWindow(change.request());
      if (!timeline.isFaulted(window)) {
        changing.set(window.start(), window.end());
      }
    }
    List<Double> p99Increases = new ArrayList<>();
    List<Double> maxIncreases = new ArrayList<>();
    for (CommittedChange.SinkFlow flow : flows.keySet()) {
      int[] maxMicros = mergeFlows(List.of(flow));
      BitSet outside = (BitSet) changing.clone();
      outside.andNot(inScope.getOrDefault(flow, new BitSet()));
      Distribution during = summarizeSlots(maxMicros, outside.stream());
      Distribution quiet =
          summarizeSlots(maxMicros, IntStream.range(0, maxMicros.length).filter(timeline::isQuiet));
      if (during.count() == 0 || quiet.count() == 0) {
        continue;
      }
      boolean isViolated = during.max() > quiet.max() + control.getMaxDelayMillis();
      maxIncreases.add(during.max() - quiet.max());
      if (Math.min(during.count(), quiet.count()) >= MIN_PERCENTILE_SAMPLE_COUNT) {
        p99Increases.add(during.p99() - quiet.p99());
        isViolated |=
            during.p99() > (control.oneMachine() ? quiet.p99() * 1.25 + 10 : quiet.p99() * 1.1 + 2);
      }
      if (isViolated) {
        violations.addTimingViolation(
            Promise.P9,
            "A flow outside the scope slowed down: ingestor=%s, destination=%s, p99=%.1f ms (quiet %.1f), max=%.1f ms (quiet %.1f)"
                .formatted(
                    flow.ingestor(),
                    flow.destination(),
                    during.p99(),
                    quiet.p99(),
                    during.max(),
                    quiet.max()));
      }
    }
    checkRetries();
    return new Verdict.Isolation(Distribution.of(p99Increases), Distribution.of(maxIncreases));
  }

  List<Verdict.Containment> checkContainment() {
    return new ContainmentCheck(control, timeline, mergeOutsideScope(), violations).checkEpisodes();
  }

  List<Verdict.Overload> checkOverloads(Function<LongPredicate, Distribution> latencyMeter) {
    return new OverloadCheck(history, control, timeline, mergeOutsideScope(), violations)
        .checkOverloads(latencyMeter);
  }

  /** Returns the largest latency in each slot of the flows that are in the scope of no change. */
  private int[] mergeOutsideScope() {
    int[] outsideMicros = new int[timeline.getSlotCount()];
    for (CommittedChange.SinkFlow flow : flows.keySet()) {
      int[] maxMicros = mergeFlows(List.of(flow));
      inScope.getOrDefault(flow, new BitSet()).stream().forEach(slot -> maxMicros[slot] = 0);
      Arrays.setAll(outsideMicros, slot -> Math.max(outsideMicros[slot], maxMicros[slot]));
    }
    return outsideMicros;
  }

  /** Only a fault, or a change of the ingestor itself, may reject or disconnect a source. */
  private void checkRetries() {
    for (SourceHistory source : history.sources()) {
      for (SourceHistory.Retry retry : source.retries()) {
        long endNanos = retry.startNanos() + SECOND_NANOS;
        Timeline.Window window = timeline.getWindow(retry.startNanos(), endNanos);
        AffectedFlows.Flow flow = new AffectedFlows.Flow(retry.ingestor(), retry.ingestor());
        if (window.start() < window.end()
            && !timeline.isFaulted(window)
            && changes.stream()
                .filter(change -> change.request().submitNanos() <= endNanos)
                .filter(change -> change.request().finishNanos() >= retry.startNanos())
                .noneMatch(change -> change.flows().permitted().contains(flow))) {
          violations.addTimingViolation(
              Promise.P9,
              "A source was rejected or reconnected with no fault: ingestor=%s, time=%.0fs"
                  .formatted(retry.ingestor(), toRunSeconds(retry.startNanos())));
        }
      }
    }
  }

  /** With no quiet window of this length, nothing is subtracted. */
  private double subtractBaseline(double rawMaximum, int[] maxMicros, int windowLength) {
    return Math.max(
        0, rawMaximum - Distribution.of(timeline.listQuietMaxima(maxMicros, windowLength)).p90());
  }

  private int[] mergeFlows(Collection<CommittedChange.SinkFlow> selected) {
    int[] maxMicros = new int[timeline.getSlotCount()];
    for (CommittedChange.SinkFlow flow : selected) {
      SinkHistory.FlowLatency latency = flows.get(flow);
      if (latency != null) {
        timeline.mergeLatencies(latency, maxMicros);
      }
    }
    return maxMicros;
  }

  private static Distribution summarizeSlots(int[] maxMicros, IntStream slots) {
    return Distribution.of(
        slots
            .filter(slot -> maxMicros[slot] > 0)
            .mapToDouble(slot -> maxMicros[slot] / 1e3)
            .toArray());
  }

  private double toRunSeconds(long nanos) {
    return (nanos - control.startNanos()) / 1e9;
  }
}
