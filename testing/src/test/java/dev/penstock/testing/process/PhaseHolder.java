package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/**
 * Keeps a change in one phase for as long as a test needs, by pausing servers.
 *
 * <p>The cluster has four data servers, of which {@link #FIRST} and {@link #SECOND} share a zone.
 * The change edits one ingestor on each. While the follower that both use is paused, pausing either
 * server stops its log for good, without a failover. The change can prepare only when each log has
 * committed once, and becomes active only when each has committed again.
 */
final class PhaseHolder {
  static final int DATA_SERVER_COUNT = 4;
  static final String FIRST = "data-1";
  static final String SECOND = "data-4";

  /** The only data server that is never paused. */
  static final String RUNNING = "data-3";

  private static final String FOLLOWER = "data-2";
  private static final Duration SWAP_INTERVAL = Duration.ofSeconds(3);

  /** The states of a change in which a fault can meet it. */
  enum Phase {
    PREPARING,
    COMMITTED,
    /** The test stalls a sink in scope, so that the change cannot retire. */
    ACTIVE
  }

  private final TestCluster cluster;
  private final Change change;
  private final Phase phase;
  private final CompletableFuture<JsonNode> outcome = new CompletableFuture<>();
  private String heldServer = FIRST;

  private PhaseHolder(TestCluster cluster, Change change, Phase phase) {
    this.cluster = cluster;
    this.change = change;
    this.phase = phase;
  }

  /** Submits {@code change}, and returns once it is held in {@code phase}. */
  static PhaseHolder submitAndHold(TestCluster cluster, Change change, Phase phase)
      throws IOException {
    PhaseHolder holder = new PhaseHolder(cluster, change, phase);
    holder.advanceToPhase();
    holder.assertHeld();
    return holder;
  }

  Change getChange() {
    return change;
  }

  /** Waits until the leader, which may be a new one, reports the change in the phase. */
  void assertHeld() {
    waitUntil("the change is " + phase, this::isInPhase);
    assertThat(outcome.isDone()).isEqualTo(phase == Phase.ACTIVE);
  }

  /** Resumes the servers that hold the change, and returns its document once it is active. */
  JsonNode releaseChange() throws IOException {
    if (phase != Phase.ACTIVE) {
      cluster.resumeServer(FOLLOWER);
      cluster.resumeServer(heldServer);
    }
    return outcome.join();
  }

  private void advanceToPhase() throws IOException {
    if (phase == Phase.ACTIVE) {
      outcome.complete(change.commit());
      return;
    }
    cluster.pauseServer(FOLLOWER);
    cluster.waitUntilDown(FOLLOWER);
    cluster.pauseServer(heldServer);
    var _ = outcome.completeAsync(change::commit, Thread::startVirtualThread);
    waitUntil("the change is preparing", () -> change.getState().equals("preparing"));
    if (phase == Phase.COMMITTED) {
      cluster.waitUntilDown(heldServer);
      waitUntil("both logs have prepared", this::swapHeldServer);
    }
  }

  /** Lets the other log commit instead, and returns whether the change is then committed. */
  private boolean swapHeldServer() throws IOException {
    String resumedServer = heldServer;
    heldServer = heldServer.equals(FIRST) ? SECOND : FIRST;
    cluster.pauseServer(heldServer);
    cluster.resumeServer(resumedServer);
    return Waits.holdsWithin(SWAP_INTERVAL, this::isInPhase);
  }

  private boolean isInPhase() throws IOException {
    return change.getState().equalsIgnoreCase(phase.name());
  }
}
