package dev.penstock.bench.check;

import static dev.penstock.bench.check.ScriptedRun.MAIN;
import static dev.penstock.bench.check.ScriptedRun.MILLISECOND;
import static dev.penstock.bench.check.ScriptedRun.OTHER;
import static dev.penstock.bench.check.ScriptedRun.START;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.bench.history.ControlHistory.Fault;
import dev.penstock.bench.history.ControlHistory.Outcome;
import dev.penstock.bench.history.Episode;
import dev.penstock.bench.history.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Episodes last from 4 s to 8 s of a {@link ScriptedRun}, whose latency is otherwise 5 ms. */
class ContainmentCheckTest {
  private static final long SHORT_NANOS = 30 * MILLISECOND;

  private final ScriptedRun run = new ScriptedRun();

  @Test
  void reportsAcceptedAndRefusedPipelinesOfOneKind() {
    addEpisode(Outcome.ACTIVE, SHORT_NANOS, SHORT_NANOS);
    addEpisode(Outcome.REFUSED, 2 * SHORT_NANOS, SHORT_NANOS);
    run.findOutput(OTHER, 2, 350).latencyNanos = 105 * MILLISECOND;
    Verdict verdict = run.checkHistory();
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.containment())
        .containsExactly(new Verdict.Containment("regex", 1, 1, 14, 100, 60.0, 30.0, List.of()));
  }

  @Test
  void catchesDelayAlthoughALaterQuietPeriodIsAsSlow() {
    addEpisode(Outcome.ACTIVE, SHORT_NANOS, SHORT_NANOS);
    run.findOutput(OTHER, 2, 350).latencyNanos = 125 * MILLISECOND;
    run.findOutput(OTHER, 2, 480).latencyNanos = 125 * MILLISECOND;
    assertViolation(true, "Delayed another pipeline by 120 ms");
    run.faults.add(createFault("kill"));
    assertThat(run.checkHistory().violations()).isEmpty();
  }

  @Test
  void leavesTheStallOfAChangeToP11() {
    addEpisode(Outcome.ACTIVE, SHORT_NANOS, SHORT_NANOS);
    run.findOutput(MAIN, 0, 255).latencyNanos = 90 * MILLISECOND;
    assertThat(run.checkHistory().containment().getFirst().delay()).isZero();
  }

  @Test
  void catchesServerThatIsNotUp() {
    run.faults.add(createFault(Fault.UNPLANNED));
    assertThat(run.checkHistory().violations()).isEmpty();
    addEpisode(Outcome.ACTIVE, SHORT_NANOS, SHORT_NANOS);
    assertViolation(false, "A server was not up: server=data-1");
    assertThat(run.checkHistory().containment().getFirst().faultedServers())
        .containsExactly("data-1");
  }

  @Test
  void catchesSlowUndo() {
    addEpisode(Outcome.ACTIVE, 5200 * MILLISECOND, SHORT_NANOS);
    assertViolation(true, "Undone after 5.2 s");
  }

  @Test
  void catchesChangeWithoutOutcome() {
    addEpisode(Outcome.UNKNOWN, SHORT_NANOS, SHORT_NANOS);
    assertViolation(false, "neither active nor refused");
  }

  @Test
  void catchesUndoThatIsNeverActive() {
    addEpisode(Outcome.ACTIVE, null, SHORT_NANOS);
    assertViolation(false, "was not undone");
  }

  @Test
  void catchesBacklogThatSurvivesItsDiscard() {
    addEpisode(Outcome.ACTIVE, SHORT_NANOS, null);
    assertViolation(false, "remains after the discard");
    assertThat(VerdictTable.formatVerdict(run.checkHistory(), false))
        .containsPattern("regex +1 +0 +7 +0 +30 +never");
  }

  private static Fault createFault(String kind) {
    return new Fault(kind, "data-1", START + 6900 * MILLISECOND, START + 7500 * MILLISECOND);
  }

  private void addEpisode(Outcome outcome, @Nullable Long undoNanos, @Nullable Long releaseNanos) {
    long startNanos = START + 4000 * MILLISECOND;
    long endNanos = START + 8000 * MILLISECOND;
    run.episodes.add(
        new Episode(
            "regex", "costly0", "", outcome, "", 7, startNanos, endNanos, undoNanos, releaseNanos));
  }

  private void assertViolation(boolean isTiming, String expectedText) {
    assertThat(run.checkHistory().violations())
        .singleElement()
        .satisfies(group -> {
          assertThat(group.promise()).isEqualTo(Promise.P12);
          assertThat(group.timing()).isEqualTo(isTiming);
          assertThat(group.examples()).singleElement().asString().contains(expectedText);
        });
  }
}
