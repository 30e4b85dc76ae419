package dev.penstock.control.leader;

import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.protocol.Call;
import dev.penstock.control.protocol.ControllerMessage;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.Decision;
import dev.penstock.control.state.DecisionApplier;
import dev.penstock.control.state.RestoreEntry;
import dev.penstock.control.state.StoredSnapshot;
import dev.penstock.control.state.TableUpdate;
import dev.penstock.control.upgrade.CommandReplay;
import dev.penstock.control.upgrade.StateConverter;
import dev.penstock.protocol.Release;
import dev.penstock.runtime.Consensus;
import dev.penstock.runtime.Network;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control plane on one control server: it applies the consensus log, and runs a {@link Leader}
 * while this server leads. Used only on the event loop.
 */
public final class Controller implements Consensus.StateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  /**
   * A server of the former release that still runs connects within this time, which halts this one.
   */
  private static final long CONVERSION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Environment environment;
  private final HolderAges holderAges;
  private ControlState state = new ControlState();
  private CommandReplay replay = new CommandReplay();
  private @Nullable Leader leader;

  /** The term in which this server leads, or 0. */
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
          && !environment.isColdRestorePending(state)
          && Queries.locateIngestor(state, nodeId, _ -> false) instanceof Result.Ingestor hint) {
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
    switch (command[0]) {
      case Decision.VERSION -> applyDecision(command);
      case StoredSnapshot.VERSION -> applyConversion(command);
      case RestoreEntry.VERSION -> applyRestore(RestoreEntry.decode(command));
      default -> state = replay.applyEntry(state, command);
    }
  }

  private void applyConversion(byte[] snapshot) {
    if (StateConverter.needsConversion(state)) {
      replaceState(snapshot);
      LOG.info("Converted the control state: featureLevel={}", state.getFeatureLevel());
      if (leaderTerm != 0) {
        onLeaderChanged(environment.localName(), leaderTerm);
      }
    }
  }

  private void applyRestore(RestoreEntry entry) {
    if (entry.isApplicable(state)) {
      state = entry.buildState(state);
      holderAges.observeHolders(state);
      LOG.info("Restored a backup: revision={}", state.getHistory().getRevision());
    }
    // The caller repeats its call to the next leader, which reads the outcome from the state.
    if (leaderTerm != 0) {
      onLeaderChanged(environment.localName(), leaderTerm);
    }
  }

  private void applyDecision(byte[] command) {
    Decision decision = leader == null ? null : leader.applyOwnDecision(command);
    if (decision == null) {
      decision = Decision.decode(command);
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
    return StoredSnapshot.captureState(replay.selectFinalState(state));
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {
    stopLeading();
    replaceState(snapshot);
  }

  private void replaceState(byte[] snapshot) {
    state = StoredSnapshot.restoreState(snapshot);
    replay = new CommandReplay();
    holderAges.observeHolders(state);
    checkFeatureLevel();
  }

  @Override
  public void onLeaderChanged(@Nullable String leaderName, long term) {
    stopLeading();
    if (environment.localName().equals(leaderName)) {
      leaderTerm = term;
      if (StateConverter.needsConversion(state)) {
        scheduleConversion(term);
      } else {
        leader = new Leader(new LeaderContext(environment, state, term), holderAges);
        leader.start();
      }
    }
  }

  private void scheduleConversion(long term) {
    environment.loop().schedule(CONVERSION_DELAY_NANOS, () -> proposeConversion(term));
  }

  private void proposeConversion(long term) {
    if (term == leaderTerm && StateConverter.needsConversion(state)) {
      ControlState converted =
          StateConverter.convertState(
              replay.selectFinalState(state), environment.loop().getEpochNanos());
      environment
          .consensus()
          .propose(StoredSnapshot.captureState(converted).get(), () -> scheduleConversion(term));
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
    leaderTerm = 0;
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }
}
