package dev.penstock.engine.shuffle;

import dev.penstock.core.data.Records;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.protocol.ShuffleMessage;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects the frames for one server's partitions of a keyed relay, appends them together, and
 * answers their senders after the commit.
 */
final class ShuffleReceiver {
  /** Each partition gets an entry from each batch, so more partitions need longer batches. */
  private static final long INTERVAL_NANOS_PER_PARTITION = TimeUnit.MICROSECONDS.toNanos(250);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long MAX_BATCH_BYTES = 2 << 20;

  /** The answers to the frames of one batch. */
  private final class Answers {
    final Map<String, ShuffleMessage.Answer> byServer = new TreeMap<>();
    int uncommittedLogCount = 1;

    void addFrame(ReceivedFrame frame, boolean isAccepted) {
      ShuffleMessage.Answer answer =
          byServer.computeIfAbsent(
              frame.server(),
              _ ->
                  new ShuffleMessage.Answer(peers.nodeKey(), new ArrayList<>(), new ArrayList<>()));
      (isAccepted ? answer.committedIds() : answer.refusedIds()).add(frame.header().frameId());
    }

    void onLogCommitted() {
      if (--uncommittedLogCount == 0 && unsentAnswers.remove(this)) {
        byServer.forEach(peers::sendMessage);
      }
    }

    void refuseAll() {
      for (ShuffleMessage.Answer answer : byServer.values()) {
        answer.refusedIds().addAll(answer.committedIds());
        answer.committedIds().clear();
      }
      byServer.forEach(peers::sendMessage);
    }
  }

  private final ShufflePeers peers;
  private final ShuffleGroup group;
  private final EventLoop loop;
  private final long intervalNanos;
  private final Set<Answers> unsentAnswers = new LinkedHashSet<>();
  private List<ReceivedFrame> frames = new ArrayList<>();
  private long batchBytes;
  private long nextAppendNanos;
  private EventLoop.@Nullable Timer timer;
  private boolean isAppendScheduled;

  ShuffleReceiver(ShufflePeers peers, ShuffleGroup group) {
    this.peers = peers;
    this.group = group;
    loop = peers.getLoop();
    intervalNanos =
        Math.min(MAX_INTERVAL_NANOS, INTERVAL_NANOS_PER_PARTITION * peers.partitionCount());
    nextAppendNanos = loop.getMonotonicNanos();
  }

  void addFrame(String server, ShuffleMessage.Header header, Records records) {
    frames.add(new ReceivedFrame(server, header, records));
    batchBytes += records.getSizeBytes();
    long delayNanos = nextAppendNanos - loop.getMonotonicNanos();
    if (isAppendScheduled) {
      return;
    }
    if (delayNanos <= 0 || batchBytes >= MAX_BATCH_BYTES || !group.getBarriers().isEmpty()) {
      isAppendScheduled = true;
      loop.runAfterInput(() -> {
        isAppendScheduled = false;
        appendFrames();
      });
    } else if (timer == null) {
      timer = loop.schedule(delayNanos, this::appendFrames);
    }
  }

  void appendFrames() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (frames.isEmpty()) {
      return;
    }
    FrameBatch batch = new FrameBatch(group, peers.partitionCount());
    Answers answers = new Answers();
    frames.forEach(frame -> answers.addFrame(frame, batch.addFrame(frame)));
    group.onRowsAppended(frames.getLast().getTimeNanos());
    frames = new ArrayList<>();
    batchBytes = 0;
    nextAppendNanos = loop.getMonotonicNanos() + intervalNanos;
    unsentAnswers.add(answers);
    for (LogWriter writer : batch.appendEntries()) {
      answers.uncommittedLogCount++;
      writer.runAfterCommit(answers::onLogCommitted);
    }
    answers.onLogCommitted();
  }

  /** A deposed log never reports its commit. */
  void refuseUncommittedFrames() {
    unsentAnswers.forEach(Answers::refuseAll);
    unsentAnswers.clear();
  }
}
