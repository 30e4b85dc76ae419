package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createPipeline;
import static dev.penstock.control.ControlCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import org.junit.jupiter.api.Test;

/** An emitter can start or stop lagging between two attempts of one change. */
class OrderConflictTest {
  private final ControlCluster cluster = new ControlCluster(1, 1);

  @Test
  void givesEachAttemptTheOutcomeOfTheFirst() {
    ChangeRequest refused = createRequest("refused", createPipeline("p"));
    assertThat(submitChange(refused.withOrderConflict("lag")).refusal()).isNotNull();
    assertThat(submitChange(refused).state()).isEqualTo(ChangeView.State.REFUSED);

    ChangeRequest committed = createRequest("committed", createPipeline("p"));
    assertThat(submitChange(committed).refusal()).isNull();
    assertThat(submitChange(committed.withOrderConflict("lag")).refusal()).isNull();
  }

  private ChangeView submitChange(ChangeRequest request) {
    return cluster.awaitResult(cluster.getClient().submitChange(request));
  }
}
