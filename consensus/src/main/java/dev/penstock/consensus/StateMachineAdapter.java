package dev.penstock.consensus;

import dev.penstock.runtime.Consensus;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.system.FileDisk;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Passes committed commands and snapshots to a state machine on the event loop. Ratis's applying
 * thread waits for each one, so "applied" means the same on both sides.
 */
final class StateMachineAdapter extends BaseStateMachine {
  /** The reply to the chunk that completed a command. */
  static final Message APPLIED = Message.valueOf("applied");

  /** Commands wait this long for a snapshot's encoding, which then continues beside them. */
  private static final long ENCODING_WAIT_MILLIS = 1000;

  private record PendingSnapshot(TermIndex last, CompletableFuture<byte[]> state) {}

  private final EventLoop loop;
  private final Consensus.StateMachine target;

  /** The index of the target's state. A restarted Ratis server replays what precedes it. */
  private final AtomicLong targetIndex;

  private final RaftFiles files;
  private final Runnable onRoleChanged;
  private final Consumer<Throwable> onFailure;
  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final List<Chunk> partialCommand = new ArrayList<>();
  private final Object restoreLock = new Object();
  private @Nullable Runnable pendingRestore;
  private @Nullable PendingSnapshot pendingSnapshot;
  private volatile boolean paused;
  private volatile boolean hasSnapshot;

  StateMachineAdapter(
      EventLoop loop,
      Consensus.StateMachine target,
      AtomicLong targetIndex,
      RaftFiles files,
      Runnable onRoleChanged,
      Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    this.files = files;
    this.loop = loop;
    this.target = target;
    this.targetIndex = targetIndex;
    this.onRoleChanged = onRoleChanged;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    storage.init(raftStorage);
    loadSnapshot();
  }

  /** Restores the loaded snapshot. It waits for this call because the log may prove unreadable. */
  void restoreSnapshot() {
    synchronized (restoreLock) {
      if (pendingRestore != null) {
        loop.execute(pendingRestore);
        pendingRestore = null;
      }
    }
  }

  /** Ratis calls this before each sync of its log, and waits for the result. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      files.syncLogDirectory();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Ratis calls this when it has received a snapshot, before it replaces its own. */
  @Override
  public void pause() {
    try {
      files.syncReceivedSnapshot();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    paused = true;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public void reinitialize() throws IOException {
    loadSnapshot();
    restoreSnapshot();
    partialCommand.clear();
    pendingSnapshot = null;
    paused = false;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  /** Ratis asks on every append, and a storage with no snapshot would list its directory. */
  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return hasSnapshot ? storage.getLatestSnapshot() : null;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    restoreSnapshot();
    LogEntryProto entry = transaction.getLogEntry();
    Chunk chunk =
        Chunk.CODEC.decode(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
    if (!partialCommand.isEmpty() && !chunk.isSuccessorOf(partialCommand.getLast())) {
      partialCommand.clear();
    }
    if (chunk.term() == entry.getTerm() && chunk.index() == partialCommand.size()) {
      partialCommand.add(chunk);
    }
    boolean complete = partialCommand.size() == chunk.count();
    if (complete) {
      byte[] command = Chunk.joinCommand(partialCommand);
      partialCommand.clear();
      callOnLoop(() -> {
        advanceTarget(entry.getIndex(), () -> target.apply(entry.getIndex(), command));
        return true;
      });
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(complete ? APPLIED : Message.EMPTY);
  }

  /** Ratis repeats this call after each batch of commands, until it returns a valid index. */
  @Override
  public long takeSnapshot() throws IOException {
    if (pendingSnapshot == null
        && partialCommand.isEmpty()
        && getLastAppliedTermIndex().getIndex() >= targetIndex.get()) {
      pendingSnapshot = startSnapshot();
    }
    if (pendingSnapshot == null || !pendingSnapshot.state.isDone()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    TermIndex last = pendingSnapshot.last;
    byte[] state = pendingSnapshot.state.join();
    pendingSnapshot = null;
    File file = storage.getSnapshotFile(last.getTerm(), last.getIndex());
    new FileDisk(file.getParentFile().toPath())
        .replaceFile(file.getName(), SnapshotFile.encodeState(state));
    MD5Hash digest = MD5FileUtil.computeAndSaveMd5ForFile(file);
    // Ratis purges its log next, and at a start prefers an older snapshot to one with no checksum.
    files.syncSnapshotDirectory();
    storage.updateLatestSnapshot(
        new SingleFileSnapshotInfo(new FileInfo(file.toPath(), digest), last));
    hasSnapshot = true;
    return last.getIndex();
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
    onRoleChanged.run();
  }

  /** Ratis fails every later write too, and keeps running. */
  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    onFailure.accept(cause);
  }

  @Override
  public void notifyLeaderReady() {
    onRoleChanged.run();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    onRoleChanged.run();
  }

  private PendingSnapshot startSnapshot() {
    restoreSnapshot();
    TermIndex last = getLastAppliedTermIndex();
    CompletableFuture<byte[]> state =
        CompletableFuture.supplyAsync(
            callOnLoop(target::captureSnapshot),
            Thread.ofPlatform().daemon().name("snapshot-encoder")::start);
    state
        .thenApply(_ -> true)
        .completeOnTimeout(false, ENCODING_WAIT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
    return new PendingSnapshot(last, state);
  }

  private void loadSnapshot() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot == null) {
      return;
    }
    hasSnapshot = true;
    byte[] state = SnapshotFile.readState(snapshot.getFile().getPath());
    setLastAppliedTermIndex(snapshot.getTermIndex());
    synchronized (restoreLock) {
      pendingRestore =
          () ->
              advanceTarget(
                  snapshot.getIndex(), () -> target.restoreSnapshot(snapshot.getIndex(), state));
    }
  }

  /** Runs {@code update} unless the target already has the state of {@code index}. */
  private void advanceTarget(long index, Runnable update) {
    if (index > targetIndex.get()) {
      targetIndex.set(index);
      update.run();
    }
  }

  /** Waits for {@code task}. Its exception stays on the loop, where it terminates the server. */
  private <T> T callOnLoop(Supplier<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> result.complete(task.get()));
    return result.join();
  }
}
