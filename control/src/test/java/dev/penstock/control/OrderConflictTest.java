package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createEmitter;
import static dev.penstock.control.ControlCluster.createPipeline;
import static dev.penstock.control.ControlCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.graph.Operation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An emitter can start or stop lagging between two attempts of one change. */
class OrderConflictTest {
  private static final Map<String, String> CONFLICTS = Map.of("p.out", "lag");

  private final ControlCluster cluster = new ControlCluster(1, 1);

  @Test
  void givesEachAttemptTheOutcomeOfTheFirst() {
    ChangeRequest refused = createRequest("refused", createPipeline("p"));
    assertThat(submitChange(refused.withOrderConflicts(CONFLICTS)).refusal()).isNotNull();
    assertThat(submitChange(refused).state()).isEqualTo(ChangeView.State.REFUSED);

    ChangeRequest committed = createRequest("committed", createPipeline("p"));
    assertThat(submitChange(committed).refusal()).isNull();
    assertThat(submitChange(committed.withOrderConflicts(CONFLICTS)).refusal()).isNull();
  }

  @Test
  void acceptsARedirectOnlyIfItMovesTheLaggingEmitter() {
    cluster.submitChange(createPipeline("p"));
    Operation redirect = new Operation.RedirectBacklog();
    ChangeRequest replacement =
        createRequest(
            "replacement",
            List.of(
                Operation.delete("p.out"),
                createEmitter("p.next", "filter", "alias", ""),
                redirect));
    ChangeRequest move =
        createRequest("move", List.of(createEmitter("p.out", "filter", "alias", ""), redirect));

    assertThat(submitChange(replacement.withOrderConflicts(CONFLICTS)).refusal()).isNotNull();
    assertThat(submitChange(move.withOrderConflicts(CONFLICTS)).refusal()).isNull();
  }

  private ChangeView submitChange(ChangeRequest request) {
    return cluster.awaitResult(cluster.getClient().submitChange(request));
  }
}
