package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static java.util.stream.LongStream.concat;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.graph.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReturnedBacklogTest {
  @Test
  void repeatsNoLaterSegmentAfterARedirectOutOfOrder() {
    SequencedCluster cluster = new SequencedCluster(1);
    cluster.stalledDestinations.add(1);
    cluster.applyChange(createIngestor("p.in", 1), createEmitter("p.out", "data-5", "in", 1));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(createEmitter("p.out", "data-5", "in", 2));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(5, 10));
    cluster.runCommand(
        new AdminCommand.RedirectBacklog("p.out", Long.MAX_VALUE, "2", NodeSpec.formatSink(2)));
    cluster.assertDeliveries(2, concat(range(5, 10), range(0, 5)));
    assertThat(cluster.scripted.getOutputs())
        .extracting(RunHistory.Output::id)
        .doesNotHaveDuplicates();
  }

  /** The paused {@code p.other} keeps the watch that both emitters share. */
  @Test
  void awaitsABacklogThatIsRedirectedAwayAndBack() {
    SequencedCluster cluster = new SequencedCluster(1);
    cluster.stalledDestinations.add(1);
    cluster.applyChange(createIngestor("p.in", 2), createEmitter("p.out", "data-5", "in", 1));
    for (int i = 0; i < 30; i++) {
      cluster.appendRecords("p.in", 10);
    }
    cluster.applyChange(
        ScriptedCluster.createNode(
            "p.none",
            "data-5",
            "'kind': 'junction', 'inputs': ['in'], 'steps': [{'filter': 'seq < 0'}]"),
        createEmitter("p.other", "data-5", "none", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.other", true));
    cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", 3));
    cluster.appendRecords("p.in", 5);
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", true));
    for (int destination : List.of(2, 1)) {
      cluster.runCommand(
          new AdminCommand.RedirectBacklog(
              "p.out", Long.MAX_VALUE, "" + destination, NodeSpec.formatSink(destination)));
    }
    cluster.stalledDestinations.clear();
    cluster.runCommand(new AdminCommand.PauseEmitter("p.other", false));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", false));
    cluster.assertDeliveries(1, range(0, 305));
  }
}
