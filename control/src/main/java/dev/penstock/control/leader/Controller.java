package dev.penstock.control.leader;

import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.protocol.Call;
import dev.penstock.control.protocol.ControllerMessage;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.state.CommandApplier;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.Decision;
import dev.penstock.control.state.DecisionApplier;
import dev.penstock.control.state.FirstReleaseReplay;
import dev.penstock.control.state.LogEntry;
import dev.penstock.control.state.StorageFormat;
import dev.penstock.control.state.StoredSnapshot;
import dev.penstock.control.state.TableUpdate;
import dev.penstock.protocol.Release;
import dev.penstock.runtime.Consensus;
import dev.penstock.runtime.Network;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The control plane on one control server: it applies the consensus log, and runs a {@link Leader}
 * while this server leads. Used only on the event loop.
 */
public final class Controller implements Consensus.StateMachine {
  private final Environment environment;
  private final HolderAges holderAges;
  private ControlState state = new ControlState();
  private FirstReleaseReplay replay = new FirstReleaseReplay();
  private @Nullable Leader leader;
  private long leaderTerm;

  public Controller(Environment environment) {
    this.environment = environment;
    holderAges = new HolderAges(environment.loop());
  }

  /** Handles a message from an agent. */
  public void receiveMessage(String sender, ControllerMessage message) {
    if (leader != null) {
      leader.receiveMessage(sender, message);
    } else if (message instanceof ControllerMessage.Request request) {
      Result result = new Result.NotLeader();
      if (request.call() instanceof Call.LocateIngestor(String nodeId)
          && Queries.locateIngestor(state, nodeId) instanceof Result.Ingestor hint) {
        result = hint;
      }
      environment.sendMessage(sender, new AgentMessage.Response(request.requestId(), result));
    }
  }

  /** Handles the end of the network session with {@code server}. */
  public void handleReset(String server, Network.ResetCause cause) {
    if (leader != null) {
      leader.handleReset(server, cause);
    }
  }

  @Override
  public void apply(long index, byte[] command) {
    if (command[0] != Decision.VERSION) {
      LogEntry entry = StorageFormat.decode(LogEntry.class, command);
      state = replay.selectState(state, entry.command());
      state.getAppliedEntries().addEntry(entry.term(), entry.sequence());
      CommandApplier.applyCommand(state, entry.command());
      holderAges.observeHolders(state);
      return;
    }
    Decision decision = Decision.decode(command);
    if (leader == null || !leader.applyOwnDecision(decision)) {
      boolean hasEffect = DecisionApplier.applyDecision(state, decision, List.of());
      if (hasEffect && leader != null) {
        // The leader's managers have missed the change, and must read the state again.
        onLeaderChanged(environment.localName(), leaderTerm);
      }
    }
    checkFeatureLevel();
    if (decision.updates().stream().anyMatch(TableUpdate.SetReceiptHolder.class::isInstance)) {
      holderAges.observeHolders(state);
    }
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    return StoredSnapshot.captureState(replay.selectSnapshotState(state));
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {
    stopLeading();
    state = StoredSnapshot.restoreState(snapshot);
    replay = new FirstReleaseReplay();
    holderAges.observeHolders(state);
    checkFeatureLevel();
  }

  @Override
  public void onLeaderChanged(@Nullable String leaderName, long term) {
    stopLeading();
    if (environment.localName().equals(leaderName)) {
      leaderTerm = term;
      leader = new Leader(new LeaderContext(environment, state, term), holderAges);
      leader.start();
    }
  }

  /**
   * A server that skipped the fields of later commands would build another state than its peers.
   */
  private void checkFeatureLevel() {
    if (state.getFeatureLevel() > Release.CURRENT.maxFeatureLevel()) {
      throw new IllegalStateException(Release.CURRENT.describeMismatch(state.getFeatureLevel()));
    }
  }

  private void stopLeading() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }
}
