package dev.penstock.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.Decision;
import dev.penstock.control.state.DecisionApplier;
import dev.penstock.control.state.ServerRecord;
import dev.penstock.control.state.StoredSnapshot;
import dev.penstock.runtime.Consensus;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class DecisionProposerTest {
  private record Proposal(Decision decision, Runnable onUnknown) {}

  private final Simulation simulation = new Simulation(1);
  private final ControlState state = new ControlState();
  private final ControlState followerState = new ControlState();
  private final List<Proposal> proposals = new ArrayList<>();
  private final DecisionProposer proposer;
  private final List<Result.Failure> failures = new ArrayList<>();
  private int completedCount;

  DecisionProposerTest() {
    simulation.addServer("c1", _ -> {});
    simulation.startAll();
    Environment environment =
        new Environment(
            simulation.getServer("c1").getProcess(),
            "c1",
            null,
            new ManualConsensus(),
            null,
            null,
            null,
            null,
            0,
            null,
            null);
    proposer = new LeaderContext(environment, state, 1).proposer;
  }

  @AfterEach
  void assertReplicasAgree() {
    assertThat(completedCount).isEqualTo(proposals.size());
    assertThat(StoredSnapshot.captureState(followerState).get())
        .isEqualTo(StoredSnapshot.captureState(state).get());
  }

  @Test
  void decidesOnTheResultOfUncommittedCommands() {
    registerServer("a");
    drainServer("a");
    assertThat(state.getServers()).isEmpty();

    commitProposals(0, 1);

    assertThat(state.getServer("a").draining()).isTrue();
  }

  @Test
  void skipsTheDecisionsThatFollowALostOne() {
    registerServer("a");
    drainServer("a");
    commitProposals(1);
    drainServer("a");
    registerServer("b");
    commitProposals(2, 3);

    assertThat(state.getServers()).extracting(ServerRecord::getName).containsExactly("b");
  }

  @Test
  void skipsADecisionThatIgnoresALateCommit() {
    registerServer("a");
    proposals.getFirst().onUnknown.run();
    simulation.runFor(Duration.ofSeconds(1));
    registerServer("b");
    commitProposals(0, 1);
    drainServer("a");
    commitProposals(2);

    assertThat(state.getServers()).extracting(ServerRecord::getName).containsExactly("a");
    assertThat(state.getServer("a").draining()).isTrue();
  }

  @Test
  void findsOnlyItsOwnUnappliedDecisions() {
    registerServer("a");
    Decision own = proposals.getFirst().decision;
    Decision other = new Decision(2, own.sequence(), own.baseSequence(), own.updates());

    assertThat(proposer.findProposal(own.encode())).isEqualTo(own);
    assertThat(proposer.findProposal(other.encode())).isNull();
    commitProposals(0);
    assertThat(proposer.findProposal(own.encode())).isNull();
  }

  @Test
  void refusesACommandThatThrowsAndKeepsTheDecisionsAroundIt() {
    List<RuntimeException> defects = new ArrayList<>();
    simulation.setDefectListener((_, cause) -> defects.add(cause));
    registerServer("a");
    // It marks the server as down before it reads the null assignment.
    proposeCommand(new Command.Reassign(Map.of("a", 1L), Collections.singletonList(null)));
    drainServer("a");
    commitProposals(0, 1);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(state.getServer("a")).matches(server -> server.up() && server.draining());
    assertThat(defects).singleElement().isInstanceOf(NullPointerException.class);
    assertThat(failures).singleElement().asString().contains("Reassign", "had no effect");
  }

  private void registerServer(String name) {
    proposeCommand(
        new Command.RegisterServer(new ServerInfo(name, false, true, "", Map.of()), 1, 1, true));
  }

  private void drainServer(String name) {
    proposeCommand(
        new Command.Administer(
            proposals.size(), "", 0, new AdminCommand.DrainServer(name, true), true));
  }

  private void proposeCommand(Command command) {
    proposer.proposeCommand(command, List.of(), () -> completedCount++, failures::add);
  }

  private void commitProposals(int... indexes) {
    for (int index : indexes) {
      Decision decision = proposals.get(index).decision;
      DecisionApplier.applyDecision(followerState, decision, List.of());
      proposer.applyProposal(decision.sequence(), _ -> {});
    }
  }

  /** Collects the proposals, and commits none. */
  private final class ManualConsensus implements Consensus {
    @Override
    public void start(StateMachine stateMachine) {}

    @Override
    public void propose(byte[] command, Runnable onUnknown) {
      proposals.add(new Proposal(Decision.decode(command), onUnknown));
    }

    @Override
    public void confirmLeadership(Consumer<Boolean> callback) {}

    @Override
    public void transferLeadership(Runnable onDone) {}
  }
}
