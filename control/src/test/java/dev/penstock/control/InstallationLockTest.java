package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createEmitter;
import static dev.penstock.control.ControlCluster.createFilter;
import static dev.penstock.control.ControlCluster.createIngestor;
import static dev.penstock.control.ControlCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.Job;
import dev.penstock.control.api.JobClient;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.graph.Operation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What may happen to a junction while a replay installs its state. */
final class InstallationLockTest {
  private static final Operation REPARTITIONING = createIngestor("p.in", ",'partitions':4");
  private static final AdminCommand RESUMPTION = new AdminCommand.PauseEmitter("p.sum", false);
  private static final Job.RunReplay JOB = new Job.RunReplay("r", 0, 0);
  private static final ReplayPart PART =
      new ReplayPart(
          "d0", ReplayPart.Phase.INSTALLING, "", 0, ReplayPart.Counts.NONE, List.of(), 0, null);

  private final ControlCluster cluster = new ControlCluster(1, 3);
  private final JobClient jobs = cluster.getClient("d0").getJobs();
  private final ReplayRequest request;

  InstallationLockTest() {
    long revision =
        cluster
            .submitChange(
                createIngestor("p.in", ""),
                createNode(
                    "p.sum",
                    "'kind':'junction','inputs':['in'],'steps':[{'state':{'n':{'initial':0,'update':'state.n + 1'}}}]"),
                createEmitter("p.out", "sum", "https://sink", ""))
            .revision();
    request =
        new ReplayRequest(
            "p.out", revision, revision, 0, 0, false, 0, null, Map.of(), true, 0, true, List.of());
    startReplay("r");
    cluster.awaitResult(jobs.reportReplay(JOB, PART));
  }

  private void startReplay(String replayId) {
    cluster.awaitResult(
        jobs.startReplay(
            new ReplayJob(
                replayId,
                "operator",
                request,
                ReplayJob.State.PLANNED,
                0,
                0,
                true,
                true,
                List.of(),
                List.of(PART.withPhase(ReplayPart.Phase.WARMING_UP)))));
  }

  private boolean isPaused() {
    return cluster.awaitResult(cluster.getClient().getNodeFlows("p.sum")).paused();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsOnlyItsOwnHold(boolean hasOperatorPause) {
    assertThat(isPaused()).isTrue();
    if (hasOperatorPause) {
      cluster.runCommand(new AdminCommand.PauseEmitter("p.sum", true));
    }

    cluster.awaitResult(jobs.reportReplay(JOB, PART.withPhase(ReplayPart.Phase.WARMING_UP)));

    assertThat(isPaused()).isEqualTo(hasOperatorPause);
  }

  @Test
  void runsOneInstallationForAJunction() {
    assertThatThrownBy(() -> startReplay("second")).hasMessageContaining("Replay r");

    cluster.awaitResult(jobs.reportReplay(JOB, PART.withPhase(ReplayPart.Phase.REPLAYING)));
    assertThatThrownBy(() -> startReplay("second")).hasMessageContaining("Replay r");

    cluster.awaitResult(jobs.reportReplay(JOB, PART.withPhase(ReplayPart.Phase.DONE)));
    startReplay("second");
  }

  @Test
  void appliesARepeatedResumptionOnceAndRevokesTheFormerRunner() {
    cluster.awaitResult(jobs.reportReplay(JOB, PART.withPhase(ReplayPart.Phase.REPLAYING)));
    cluster.awaitResult(jobs.setReplayRunning("first", "operator", "r", false));
    cluster.awaitResult(jobs.setReplayRunning("second", "operator", "r", true));
    assertThatThrownBy(() -> cluster.awaitResult(jobs.reportReplay(JOB, PART)))
        .hasMessageContaining("has ended");
    cluster.awaitResult(jobs.setReplayRunning("third", "operator", "r", false));

    assertThat(cluster.awaitResult(jobs.setReplayRunning("second", "operator", "r", true)).state())
        .isEqualTo(ReplayJob.State.CANCELLED);
  }

  @Test
  void refusesOnlyWhatAffectsTheJunction() {
    assertThat(cluster.submitChange(REPARTITIONING).refusal().detail())
        .contains("Replay r", "p.sum");
    assertThatThrownBy(() -> cluster.runCommand(RESUMPTION)).hasMessageContaining("Replay r");

    assertThat(cluster.submitChange(createFilter("p.other", "in", 1)).refusal()).isNull();
  }

  @Test
  void refusesABackupAfterAFailure() {
    cluster.awaitResult(jobs.reportReplay(JOB, PART.withError("failed")));

    assertThatThrownBy(() -> cluster.awaitResult(cluster.getClient().getBackups().captureState(1)))
        .hasMessageContaining("Replay r has not finished installing");
  }

  @Test
  void keepsTheLockAfterAFailureUntilTheReplayIsCancelled() {
    cluster.awaitResult(jobs.reportReplay(JOB, PART.withError("failed")));
    assertThatThrownBy(() -> cluster.runCommand(RESUMPTION)).hasMessageContaining("it has failed");

    cluster.awaitResult(jobs.setReplayRunning("cancel", "operator", "r", false));
    assertThat(isPaused()).isFalse();
    assertThat(cluster.submitChange(REPARTITIONING).refusal()).isNull();
    assertThatThrownBy(
            () -> cluster.awaitResult(jobs.setReplayRunning("resume", "operator", "r", true)))
        .hasMessageContaining("start a new replay");
  }
}
