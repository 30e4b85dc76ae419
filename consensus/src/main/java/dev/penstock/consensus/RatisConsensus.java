package dev.penstock.consensus;

import dev.penstock.runtime.ClusterTiming;
import dev.penstock.runtime.Consensus;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link Consensus} on Apache Ratis, over the server mesh. Create and use it on the event loop;
 * {@link #isCaughtUp} and {@link #close} are for other threads.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each future's outcome is handled where it is made.
public final class RatisConsensus implements Consensus, AutoCloseable {
  /**
   * The settings of one member.
   *
   * @param members the names of all control servers
   * @param bootstrap whether this member may create a new cluster if no member has any state
   * @param snapshotInterval the number of entries between snapshots
   */
  public record Options(
      Path directory, List<String> members, boolean bootstrap, int snapshotInterval) {
    public static final int DEFAULT_SNAPSHOT_INTERVAL = 4096;

    public Options {
      members = members.stream().sorted().toList();
    }
  }

  private record Running(
      RaftMember member,
      Admission admission,
      Thread admissionThread,
      CompletableFuture<Throwable> failure) {}

  private record Submission(CompletableFuture<Boolean> outcome, long lastIndex) {}

  private static final long ROLE_POLL_NANOS = 50_000_000;
  private static final long TERM_CHECK_INTERVAL_NANOS = 1_000_000_000;
  private static final long APPLY_POLL_NANOS = 200_000;
  private static final long WAKE_UP_INTERVAL_NANOS = 5_000_000;
  private static final long ELECTION_STAGGER_NANOS = 150_000_000;
  private static final Duration SPACE_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Logger LOG = LoggerFactory.getLogger(RatisConsensus.class);

  private final EventLoop loop;
  private final Network network;
  private final String name;
  private final Options options;
  private final RaftFiles files;
  private final MeshTransport transport;
  private final Worker worker;
  private final FlushMonitor flushes = new FlushMonitor();
  private final Thread memberThread;
  private final AtomicLong stateIndex = new AtomicLong(-1);
  private final List<Consumer<Boolean>> confirmationCallbacks = new ArrayList<>();
  private volatile @Nullable Running running;
  private volatile boolean closed;
  private @Nullable StateMachine stateMachine;
  private @Nullable EventLoop stateLoop;
  private @Nullable String leader;
  private long term;
  private long nextCommandId;
  private int pendingProposalCount;
  private boolean wakeUpScheduled;
  private boolean confirming;

  public RatisConsensus(EventLoop loop, Network network, Options options) {
    this.loop = loop;
    this.network = network;
    this.name = network.getLocalName();
    this.options = options;
    this.files = new RaftFiles(options.directory);
    this.transport = new MeshTransport(loop, network, options.members, files);
    this.worker = loop.createWorker("raft-requests");
    this.memberThread = Thread.ofPlatform().name("raft-member").daemon().unstarted(this::run);
    network.addPeerListener(this::onPeerReset);
  }

  @Override
  public void start(StateMachine stateMachine) {
    start(stateMachine, loop);
  }

  /**
   * Passes commands and snapshots on {@code stateLoop}, and leader changes on this member's loop.
   */
  void start(StateMachine stateMachine, EventLoop stateLoop) {
    this.stateMachine = stateMachine;
    this.stateLoop = stateLoop;
    memberThread.start();
    pollRole();
    scheduleTermCheck();
  }

  @Override
  public void propose(byte[] command, Runnable onUnknown) {
    Running current = running;
    if (current == null || !name.equals(leader)) {
      loop.execute(onUnknown);
      return;
    }
    long proposalTerm = term;
    long commandId = nextCommandId++;
    Consumer<Boolean> onOutcome =
        applied -> {
          pendingProposalCount--;
          if (!applied) {
            refreshLeader();
            onUnknown.run();
          }
        };
    pendingProposalCount++;
    scheduleAppenderWakeUp();
    flushes.startSubmission();
    worker.submit(
        () ->
            new Submission(
                current.member.submitChunks(Chunk.splitCommand(proposalTerm, commandId, command)),
                current.member.getLog().index()),
        submission -> {
          flushes.finishSubmission(submission.lastIndex);
          submission.outcome.thenAccept(applied -> loop.execute(() -> onOutcome.accept(applied)));
        },
        _ -> {
          flushes.finishSubmission(-1);
          onOutcome.accept(false);
        });
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    confirmationCallbacks.add(callback);
    startConfirmationRound();
  }

  /** The callers that arrive during one round share the next. */
  private void startConfirmationRound() {
    if (confirming || confirmationCallbacks.isEmpty()) {
      return;
    }
    confirming = true;
    List<Consumer<Boolean>> callbacks = List.copyOf(confirmationCallbacks);
    confirmationCallbacks.clear();
    confirmTerm(leads -> {
      confirming = false;
      callbacks.forEach(callback -> callback.accept(leads));
      startConfirmationRound();
    });
  }

  /**
   * Does not use a Ratis read, which skips the heartbeat round for a commit index that it has
   * confirmed before, and so succeeds on a leader that has lost its followers.
   */
  private void confirmTerm(Consumer<Boolean> callback) {
    Running current = running;
    if (current == null || !name.equals(leader)) {
      loop.execute(() -> callback.accept(false));
      return;
    }
    RaftServer.Division division = current.member.division();
    long readTerm = term;
    long readIndex = division.getRaftLog().getLastCommittedIndex();
    byte[] payload = ByteBuffer.allocate(Long.BYTES).putLong(readTerm).array();
    transport
        .getChannel()
        .callMajority(name, RaftMessage.Procedure.CONFIRM_TERM, payload)
        .thenAccept(confirmed ->
            loop.execute(
                confirmed
                    ? () -> waitUntilApplied(division, readTerm, readIndex, callback)
                    : () -> callback.accept(false)));
  }

  @Override
  public void transferLeadership(Runnable onDone) {
    Running current = running;
    if (current == null || !name.equals(leader)) {
      loop.execute(onDone);
    } else {
      worker.submit(current.member::transferLeadership, _ -> onDone.run(), _ -> onDone.run());
    }
  }

  /** Returns true once this member has been admitted and may vote for itself. */
  public boolean isCaughtUp() {
    Running current = running;
    return current != null && current.admission.isCaughtUp();
  }

  /** Returns whether a majority has admitted this member because its disk survived a clean stop. */
  public boolean hasResumedAfterCleanStop() {
    Running current = running;
    return current != null && current.admission.hasResumedAfterDeparture();
  }

  /**
   * Ends this member's part in Raft, and lets its next process rejoin with only a majority running.
   * Call it on another thread, while the loop still runs.
   */
  public void announceShutdown() {
    Running current = running;
    if (current != null && transport.getChannel().stopAnswering()) {
      current.admission.announceDeparture();
      current.member.waitUntilSynced();
    }
  }

  /** Stops Ratis. Call it on another thread, while the loop still runs. */
  @Override
  public void close() throws IOException {
    closed = true;
    transport.getChannel().close();
    stopThread(memberThread);
    stopMember();
  }

  RaftFiles getFiles() {
    return files;
  }

  /** Runs Ratis, which cannot continue after a failed write, and restarts it after a full disk. */
  private void run() {
    try {
      while (!closed) {
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        try {
          startMember(failure);
        } catch (IOException | RuntimeException e) {
          failure.complete(e);
        }
        Throwable cause = failure.get();
        transport.suspend();
        if (closed || files.hasSpace()) {
          haltServer(cause);
          return;
        }
        LOG.error("The disk is full; leaving consensus until it has space: {}", cause.toString());
        stopMember();
        loop.execute(this::refreshLeader);
        do {
          Thread.sleep(SPACE_POLL_INTERVAL);
        } while (!files.hasSpace());
        LOG.info("The disk has space; rejoining consensus");
      }
    } catch (ExecutionException | IOException | InterruptedException | RuntimeException e) {
      haltServer(e);
    }
  }

  private void startMember(CompletableFuture<Throwable> failure) throws IOException {
    RaftMember member =
        RaftMember.start(
            name,
            options,
            transport,
            files,
            () ->
                new StateMachineAdapter(
                    Objects.requireNonNull(stateLoop),
                    Objects.requireNonNull(stateMachine),
                    stateIndex,
                    files,
                    () -> loop.execute(this::refreshLeader),
                    failure::complete));
    if (!member.getMemberNames().equals(options.members)) {
      member.server().close();
      throw new IOException(
          "controlServers=%s, but the cluster was created with %s"
              .formatted(options.members, member.getMemberNames()));
    }
    Admission admission =
        new Admission(
            name,
            new SecureRandom().nextLong(),
            member,
            (peer, survey) ->
                transport.getChannel().callAsync(peer, RaftMessage.Procedure.SURVEY, survey),
            options.members,
            options.bootstrap);
    Thread admissionThread =
        Thread.ofPlatform()
            .name("raft-admission")
            .daemon()
            .unstarted(() -> {
              try {
                admission.runUntilInterrupted();
              } catch (InterruptedException | RuntimeException e) {
                failure.complete(e);
              }
            });
    running = new Running(member, admission, admissionThread, failure);
    transport.open(member.server(), admission);
    admissionThread.start();
  }

  private void stopMember() throws IOException {
    Running current = running;
    running = null;
    if (current != null) {
      stopThread(current.admissionThread);
      current.member.server().close();
    }
  }

  private static void stopThread(Thread thread) {
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void haltServer(Throwable cause) {
    if (!closed) {
      loop.execute(() -> {
        throw new IllegalStateException("Consensus failed: " + cause.getMessage(), cause);
      });
    }
  }

  private void scheduleTermCheck() {
    loop.schedule(
        TERM_CHECK_INTERVAL_NANOS,
        () ->
            worker.submit(
                () -> {
                  Running current = running;
                  if (current != null) {
                    try {
                      files.checkStoredTerm(current.member.getTerm());
                    } catch (IOException e) {
                      current.failure.complete(e);
                    }
                  }
                  return true;
                },
                _ -> scheduleTermCheck(),
                this::haltServer));
  }

  private void waitUntilApplied(
      RaftServer.Division division, long readTerm, long readIndex, Consumer<Boolean> callback) {
    refreshLeader();
    boolean leads = term == readTerm && name.equals(leader);
    if (!leads || division.getInfo().getLastAppliedIndex() >= readIndex) {
      callback.accept(leads);
    } else {
      loop.schedule(
          APPLY_POLL_NANOS, () -> waitUntilApplied(division, readTerm, readIndex, callback));
    }
  }

  /** An appender that misses Ratis's signal would otherwise sleep until its next heartbeat. */
  private void scheduleAppenderWakeUp() {
    if (pendingProposalCount > 0 && !wakeUpScheduled) {
      wakeUpScheduled = true;
      loop.schedule(
          WAKE_UP_INTERVAL_NANOS,
          () -> {
            wakeUpScheduled = false;
            transport.wakeUpAppenders();
            scheduleAppenderWakeUp();
          });
    }
  }

  private void pollRole() {
    transport.setStallTolerance(ClusterTiming.getStallToleranceNanos(network.getSlowdownFactor()));
    refreshLeader();
    Running current = running;
    if (current != null && !closed) {
      long flushIndex = current.member.division().getRaftLog().getFlushIndex();
      transport.setDiskStalled(
          flushes.isStalled(name.equals(leader), flushIndex, loop.getMonotonicNanos()));
    }
    loop.schedule(ROLE_POLL_NANOS, this::pollRole);
  }

  private void refreshLeader() {
    Running current = running;
    if (closed) {
      return;
    }
    if (current == null || current.failure.isDone()) {
      setLeader(null, term);
      return;
    }
    DivisionInfo info = current.member.division().getInfo();
    if (info.getLifeCycleState().isClosingOrClosed()) {
      current.failure.complete(
          new IOException("Ratis has stopped after a failure; see the log above"));
      setLeader(null, term);
      return;
    }
    long newTerm = info.getCurrentTerm();
    RaftPeerId leaderId = info.getLeaderId();
    String newLeader = leaderId == null ? null : leaderId.toString();
    if ((name.equals(newLeader) && !info.isLeaderReady()) || info.getCurrentTerm() != newTerm) {
      newLeader = null;
    }
    setLeader(newLeader, newTerm);
  }

  private void setLeader(@Nullable String newLeader, long newTerm) {
    if (!Objects.equals(newLeader, leader) || (newLeader != null && newTerm != term)) {
      leader = newLeader;
      term = newTerm;
      LOG.info("Leader changed: leader={}, term={}", leader, term);
      Objects.requireNonNull(stateMachine).onLeaderChanged(leader, term);
    }
  }

  /** Skips the election timeout when the leader's host says that its process is gone. */
  private void onPeerReset(String peer, Network.ResetCause cause) {
    Running current = running;
    if (current == null || !peer.equals(leader)) {
      return;
    }
    if (cause == Network.ResetCause.CLOSED) {
      byte[] probe = current.admission.createProbe();
      transport.getChannel().callAsync(peer, RaftMessage.Procedure.SURVEY, probe);
    } else if (cause == Network.ResetCause.REFUSED) {
      transport.forgetLeader();
      int rank = options.members.stream().filter(m -> !m.equals(peer)).toList().indexOf(name);
      long deadTerm = term;
      loop.schedule(
          rank * ELECTION_STAGGER_NANOS,
          () -> {
            refreshLeader();
            if (peer.equals(leader) && term == deadTerm) {
              worker.submit(
                  () -> current.admission.isCaughtUp() && current.member.startElection(peer),
                  _ -> {},
                  failure -> LOG.warn("Cannot start an election", failure));
            }
          });
    }
  }
}
