package dev.penstock.consensus;

import dev.penstock.runtime.Consensus;
import dev.penstock.runtime.EventLoop;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RatisConsensus} as seen from a second event loop, which runs the state machine. A long
 * task on that loop then delays no Raft message. Use it only on that loop.
 */
public final class ConsensusProxy implements Consensus {
  private final RatisConsensus target;
  private final EventLoop consensusLoop;
  private final EventLoop stateLoop;

  /** The leader changes that {@link #consensusLoop} has reported. Confined to that loop. */
  private long reportedChangeCount;

  /** The leader changes that the state machine has handled. Confined to {@link #stateLoop}. */
  private long handledChangeCount;

  public ConsensusProxy(RatisConsensus target, EventLoop consensusLoop, EventLoop stateLoop) {
    this.target = target;
    this.consensusLoop = consensusLoop;
    this.stateLoop = stateLoop;
  }

  @Override
  public void start(StateMachine stateMachine) {
    StateMachine forwarder =
        new StateMachine() {
          @Override
          public void apply(long index, byte[] command) {
            stateMachine.apply(index, command);
          }

          @Override
          public Supplier<byte[]> captureSnapshot() {
            return stateMachine.captureSnapshot();
          }

          @Override
          public void restoreSnapshot(long index, byte[] snapshot) {
            stateMachine.restoreSnapshot(index, snapshot);
          }

          @Override
          public void onLeaderChanged(@Nullable String leader, long term) {
            reportedChangeCount++;
            stateLoop.execute(() -> {
              handledChangeCount++;
              stateMachine.onLeaderChanged(leader, term);
            });
          }
        };
    consensusLoop.execute(() -> target.start(forwarder, stateLoop));
  }

  @Override
  public void propose(byte[] command, Runnable onUnknown) {
    Runnable reportUnknown = () -> stateLoop.execute(onUnknown);
    runInSameTerm(() -> target.propose(command, reportUnknown), reportUnknown);
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    Consumer<Boolean> report = leads -> stateLoop.execute(() -> callback.accept(leads));
    runInSameTerm(() -> target.confirmLeadership(report), () -> report.accept(false));
  }

  @Override
  public void transferLeadership(Runnable onDone) {
    Runnable reportDone = () -> stateLoop.execute(onDone);
    runInSameTerm(() -> target.transferLeadership(reportDone), reportDone);
  }

  /** A call must have no effect in a later term, although this member may lead that one too. */
  private void runInSameTerm(Runnable call, Runnable onTermEnded) {
    long changeCount = handledChangeCount;
    consensusLoop.execute(() -> (changeCount == reportedChangeCount ? call : onTermEnded).run());
  }
}
