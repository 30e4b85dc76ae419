package dev.penstock.testing.simulator;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.CommandApplier;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.ServerRecord;
import dev.penstock.control.state.StoredSnapshot;
import dev.penstock.runtime.Consensus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;

/**
 * Runs operator commands on copies of a random run's control state, and fails the run if one
 * throws. It has no effect on the run, so it can declare losses that the checkers would not accept.
 */
final class CommandProbe implements Consensus {
  private static final int PROPOSALS_PER_PROBE = 16;
  private static final int MAX_COMMAND_COUNT = 24;

  private final Consensus consensus;
  private StateMachine stateMachine;
  private int proposalCount;

  CommandProbe(Consensus consensus) {
    this.consensus = consensus;
  }

  @Override
  public void start(StateMachine newStateMachine) {
    stateMachine = newStateMachine;
    consensus.start(newStateMachine);
  }

  @Override
  public void propose(byte[] command, Runnable onUnknown) {
    if (++proposalCount % PROPOSALS_PER_PROBE == 0) {
      runCommands(StoredSnapshot.restoreState(stateMachine.captureSnapshot().get()));
    }
    consensus.propose(command, onUnknown);
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    consensus.confirmLeadership(callback);
  }

  @Override
  public void transferLeadership(Runnable onDone) {
    consensus.transferLeadership(onDone);
  }

  private void runCommands(ControlState state) {
    Random random = new Random(proposalCount);
    List<AdminCommand> commands = listCommands(state, random);
    Collections.shuffle(commands, random);
    for (AdminCommand command : commands.stream().limit(MAX_COMMAND_COUNT).toList()) {
      try {
        if (command instanceof AdminCommand.DeclareServerLost lost) {
          command = stopServer(state, lost.server());
        }
        CommandApplier.applyCommand(
            state, new Command.Administer(random.nextLong(), "probe", 0, command, true));
      } catch (RuntimeException e) {
        throw new AssertionError("P7: an operator command throws: " + command, e);
      }
    }
  }

  /** Marks {@code server} as down, and returns the declared loss of all its logs. */
  private static AdminCommand stopServer(ControlState state, String server) {
    ServerRecord record = state.findServer(server);
    if (record != null) {
      CommandApplier.applyCommand(
          state, new Command.Reassign(Map.of(server, record.incarnation()), List.of()));
    }
    return new AdminCommand.DeclareServerLost(
        server, List.copyOf(state.getAssignments().getIdsByMember(server)));
  }

  private static List<AdminCommand> listCommands(ControlState state, Random random) {
    List<AdminCommand> commands =
        new ArrayList<>(List.of(new AdminCommand.Rebalance(), new AdminCommand.FinalizeUpgrade()));
    for (ServerRecord server : state.getServers()) {
      commands.add(new AdminCommand.DrainServer(server.getName(), random.nextBoolean()));
      commands.add(new AdminCommand.DeclareServerLost(server.getName()));
      commands.add(new AdminCommand.DecommissionServer(server.getName()));
    }
    for (NodeRecord node : state.getNodes()) {
      String nodeId = node.definition().nodeId();
      long revision = random.nextLong(state.getHistory().getRevision() + 1);
      Assignment instance = state.getInstances(node.getKey()).getLast();
      commands.add(new AdminCommand.MovePrimary(nodeId, random.nextInt(3), instance.primary()));
      commands.add(new AdminCommand.ForceActivation(state.getPendingRevision(node.getKey())));
      commands.add(new AdminCommand.AbandonSource(nodeId));
      commands.add(new AdminCommand.PauseEmitter(nodeId, random.nextBoolean()));
      commands.add(new AdminCommand.ReprocessBacklog(nodeId, revision));
      commands.add(
          new AdminCommand.DiscardBacklog(
              nodeId, revision, Map.of(), random.nextBoolean(), null, Map.of()));
      node.sinkJsonByDestination()
          .forEach((destination, sinkJson) ->
              commands.add(
                  new AdminCommand.RedirectBacklog(nodeId, revision, destination, sinkJson)));
    }
    return commands;
  }
}
