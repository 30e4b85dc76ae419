package dev.penstock.bench.check;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.Episode;
import dev.penstock.bench.history.Promise;
import dev.penstock.bench.history.Violations;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks what the costly pipelines did to the servers and to the other pipelines: P12. */
final class ContainmentCheck {
  private final ControlHistory control;
  private final Timeline timeline;
  private final Violations violations;
  private final int[] maxMicros;
  private final List<ControlHistory.Fault> unplannedFaults;

  /** {@code maxMicros} has the largest latency in each slot of the flows outside every scope. */
  ContainmentCheck(
      ControlHistory control, Timeline timeline, int[] maxMicros, Violations violations) {
    this.control = control;
    this.timeline = timeline;
    this.violations = violations;
    this.maxMicros = maxMicros.clone();
    unplannedFaults = control.faults().stream().filter(ControlHistory.Fault::wasObserved).toList();
    control.faults().stream()
        .filter(fault -> !fault.wasObserved())
        .forEach(fault -> Timeline.clearWindow(this.maxMicros, timeline.getWindow(fault)));
  }

  /** Returns the figures of each kind of costly pipeline. */
  List<Verdict.Containment> checkEpisodes() {
    if (control.episodes().isEmpty()) {
      return List.of();
    }
    unplannedFaults.forEach(this::reportFault);
    control.episodes().forEach(this::checkEpisode);
    Map<String, List<Episode>> episodesByKind =
        control.episodes().stream()
            .collect(Collectors.groupingBy(Episode::kind, TreeMap::new, Collectors.toList()));
    return episodesByKind.values().stream().map(this::summarizeKind).toList();
  }

  private void reportFault(ControlHistory.Fault fault) {
    violations.addViolation(
        Promise.P12,
        "A server was not up: server=%s, from=%.0fs, to=%.0fs, during=%s"
            .formatted(
                fault.server(),
                (fault.startNanos() - control.startNanos()) / 1e9,
                (fault.endNanos() - control.startNanos()) / 1e9,
                control.episodes().stream()
                    .filter(episode -> fault.overlaps(episode.startNanos(), episode.endNanos()))
                    .map(Episode::kind)
                    .toList()));
  }

  private void checkEpisode(Episode episode) {
    String description =
        "kind=%s, pipeline=%s, start=%.0fs, %s"
            .formatted(
                episode.kind(),
                episode.pipeline(),
                (episode.startNanos() - control.startNanos()) / 1e9,
                episode.describeResult());
    Long undoNanos = episode.undoNanos();
    if (episode.outcome() != ControlHistory.Outcome.ACTIVE
        && episode.outcome() != ControlHistory.Outcome.REFUSED) {
      violations.addViolation(
          Promise.P12, "A costly change was neither active nor refused: " + description);
    } else if (undoNanos == null) {
      violations.addViolation(Promise.P12, "A costly pipeline was not undone: " + description);
    } else if (episode.releaseNanos() == null) {
      violations.addViolation(
          Promise.P12, "A deleted pipeline remains after the discard: " + description);
    }
    if (undoNanos != null && undoNanos > ChangeCheck.MAX_ACTIVATION_NANOS) {
      violations.addTimingViolation(
          Promise.P12, "Undone after %.1f s: %s".formatted(undoNanos / 1e9, description));
    }
    double delay = measureDelay(episode);
    if (delay > control.getMaxDelayMillis()) {
      violations.addTimingViolation(
          Promise.P12, "Delayed another pipeline by %.0f ms: %s".formatted(delay, description));
    }
  }

  /** The baseline precedes the first episode, so that no effect of an episode can raise it. */
  private double measureDelay(Episode episode) {
    Timeline.Window baseline =
        new Timeline.Window(0, timeline.getWindow(control.episodes().getFirst()).start());
    int addedMicros =
        Timeline.findMaximum(maxMicros, timeline.getWindow(episode))
            - Timeline.findMaximum(maxMicros, baseline);
    return Math.max(0, addedMicros) / 1e3;
  }

  private Verdict.Containment summarizeKind(List<Episode> episodes) {
    return new Verdict.Containment(
        episodes.getFirst().kind(),
        countOutcomes(episodes, ControlHistory.Outcome.ACTIVE),
        countOutcomes(episodes, ControlHistory.Outcome.REFUSED),
        episodes.stream().mapToLong(Episode::recordCount).sum(),
        episodes.stream().mapToDouble(this::measureDelay).max().orElse(0),
        findMaxMillis(episodes, Episode::undoNanos),
        findMaxMillis(episodes, Episode::releaseNanos),
        unplannedFaults.stream()
            .filter(fault ->
                episodes.stream()
                    .anyMatch(episode -> fault.overlaps(episode.startNanos(), episode.endNanos())))
            .map(ControlHistory.Fault::server)
            .distinct()
            .toList());
  }

  private static long countOutcomes(List<Episode> episodes, ControlHistory.Outcome outcome) {
    return episodes.stream().filter(episode -> episode.outcome() == outcome).count();
  }

  /** Returns null if one of the durations never ended. */
  private static @Nullable Double findMaxMillis(
      List<Episode> episodes, Function<Episode, @Nullable Long> getNanos) {
    long maxNanos = 0;
    for (Episode episode : episodes) {
      Long nanos = getNanos.apply(episode);
      if (nanos == null) {
        return null;
      }
      maxNanos = Math.max(maxNanos, nanos);
    }
    return maxNanos / 1e6;
  }
}
