package dev.penstock.bench.check;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.DelayHistory;
import dev.penstock.bench.history.History;
import dev.penstock.bench.history.SinkHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The largest latency in a change's window or in a half second, and what delayed its flow
 * meanwhile.
 *
 * @param changeKind that of the change whose window this is, or empty
 * @param causes the longest first
 */
public record SlowWindow(
    double atSeconds,
    double latency,
    String changeKind,
    String ingestor,
    String destination,
    List<Cause> causes) {
  static final int WINDOW_COUNT = 20;
  private static final int MAX_CAUSE_COUNT = 4;
  private static final long WINDOW_NANOS = 500_000_000;
  private static final Pattern NODE_ID = Pattern.compile("([\\w-]+)\\.[\\w-]+$");

  /** Retransmissions are sampled, so their duration says nothing about the delay. */
  private static final String RETRANSMISSION = "retransmission";

  /** The milliseconds that one stage of one process took while the records were in flight. */
  public record Cause(String stage, String process, double duration) {}

  /** The largest latency of {@code flow} in one slot. */
  record Peak(SinkHistory.FlowLatency flow, long slot, int micros) {}

  static List<SlowWindow> listSlowest(History history, ControlHistory control) {
    if (history.delays().isEmpty()) {
      return List.of();
    }
    Map<Long, Peak> peaks = new HashMap<>();
    for (SinkHistory sink : history.sinks()) {
      for (SinkHistory.FlowLatency flow : sink.flows()) {
        for (int i = 0; i < flow.maxMicros().length; i++) {
          long nanos = (flow.firstSlot() + i) * control.slotNanos();
          if (nanos >= control.measureNanos() && flow.maxMicros()[i] > 0) {
            peaks.merge(
                nanos / WINDOW_NANOS,
                new Peak(flow, flow.firstSlot() + i, flow.maxMicros()[i]),
                (first, second) -> first.micros >= second.micros ? first : second);
          }
        }
      }
    }
    return peaks.values().stream()
        .sorted(Comparator.comparingInt(Peak::micros).reversed().thenComparingLong(Peak::slot))
        .limit(WINDOW_COUNT)
        .map(peak -> explainPeak(peak, "", history.delays(), control))
        .toList();
  }

  static SlowWindow explainPeak(
      Peak peak, String changeKind, List<DelayHistory> histories, ControlHistory control) {
    long startNanos = peak.slot * control.slotNanos();
    long endNanos = startNanos + control.slotNanos() + peak.micros * 1000L;
    List<String> pipelines =
        List.of(findPipeline(peak.flow.ingestor()), findPipeline(peak.flow.destination()));
    List<Cause> causes = new ArrayList<>();
    for (DelayHistory history : histories) {
      if (!history.isServer() || history.pipelines().stream().anyMatch(pipelines::contains)) {
        sumStages(history, pipelines, startNanos, endNanos)
            .forEach(
                (stage, nanos) -> causes.add(new Cause(stage, history.process(), nanos / 1e6)));
      }
    }
    causes.sort(
        Comparator.comparing((Cause cause) -> cause.stage.equals(RETRANSMISSION))
            .thenComparing(Comparator.comparingDouble(Cause::duration).reversed())
            .thenComparing(Cause::process));
    return new SlowWindow(
        (startNanos - control.startNanos()) / 1e9,
        peak.micros / 1e3,
        changeKind,
        peak.flow.ingestor(),
        peak.flow.destination(),
        causes.stream().limit(MAX_CAUSE_COUNT).toList());
  }

  /**
   * Returns how much of the interval each stage covers, without delays of other pipelines' nodes.
   */
  private static Map<String, Long> sumStages(
      DelayHistory history, List<String> pipelines, long startNanos, long endNanos) {
    Map<String, Long> coveredNanos = new TreeMap<>();
    Map<String, Long> coveredUntilNanos = new HashMap<>();
    history.delays().stream()
        .filter(delay -> delay.endNanos() > startNanos && delay.startNanos() < endNanos)
        .filter(delay ->
            findPipeline(delay.subject()).isEmpty()
                || pipelines.contains(findPipeline(delay.subject())))
        .sorted(Comparator.comparingLong(DelayHistory.Delay::startNanos))
        .forEach(delay -> {
          long fromNanos =
              Math.max(
                  delay.startNanos(), coveredUntilNanos.getOrDefault(delay.stage(), startNanos));
          long toNanos = Math.min(delay.endNanos(), endNanos);
          if (toNanos > fromNanos) {
            coveredNanos.merge(delay.stage(), toNanos - fromNanos, Long::sum);
            coveredUntilNanos.put(delay.stage(), toNanos);
          }
        });
    return coveredNanos;
  }

  /** Returns the pipeline of the node id that ends {@code text}, or an empty string. */
  private static String findPipeline(String text) {
    Matcher matcher = NODE_ID.matcher(text);
    return matcher.find() ? matcher.group(1) : "";
  }
}
