package dev.penstock.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.control.upgrade.StateConverter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The upgrade of replays that failed under release 0.4.0 in the phase {@code INSTALLING}. */
final class StoredInstallationTest {
  @Test
  void keepsOnlyTheInstallationThatHasResetState() {
    ControlState state = new ControlState();
    DecisionApplier.applyUpdate(state, new TableUpdate.SetIdentity(3, 1));
    addFailedReplay(
        state,
        "refused",
        "The state was not installed, so start the replay again: The graph has changed");
    addFailedReplay(
        state,
        "incomplete",
        "Timed out. The junctions stay paused, because their state is incomplete");

    ReplayTable replays = StateConverter.convertState(state, 0).getReplays();

    assertThat(replays.listInstalling()).extracting(ReplayJob::id).containsExactly("incomplete");
    assertThat(replays.copyAll())
        .extracting(ReplayJob::state)
        .containsExactly(ReplayJob.State.FAILED, ReplayJob.State.FAILED);
  }

  private static void addFailedReplay(ControlState state, String replayId, String error) {
    ReplayRequest request =
        new ReplayRequest("p.out", 1, 1, 0, 0, false, 0, null, Map.of(), true, 0, true, List.of());
    ReplayPart part =
        new ReplayPart(
            "d0", ReplayPart.Phase.INSTALLING, "", 0, ReplayPart.Counts.NONE, List.of(), 0, error);
    state.replays.setReplay(
        replayId,
        new ReplayJob(
            replayId,
            "operator",
            request,
            ReplayJob.State.FAILED,
            0,
            0,
            true,
            true,
            List.of(),
            List.of(part)));
  }
}
