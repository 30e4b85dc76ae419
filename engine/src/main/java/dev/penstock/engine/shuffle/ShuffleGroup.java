package dev.penstock.engine.shuffle;

import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.engine.link.LogLink;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.engine.protocol.ShuffleMessage;
import dev.penstock.engine.protocol.ShuffleMessage.Status;
import dev.penstock.operator.Outage;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.ThrottledTask;
import dev.penstock.slice.StreamBarrier;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One keyed relay on one server: its local partitions, and the status of all others. Servers
 * exchange statuses only for a barrier or on request, so idle pairs of partitions cost nothing.
 */
public final class ShuffleGroup {
  private static final long MIN_TIME_REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** While rows flow, the stream's time follows theirs at about this distance. */
  private static final long MAX_TIME_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ShufflePeers peers;
  private final EventLoop loop;
  private final Runnable onClosed;
  private final ShuffleReceiver receiver;
  private final Map<Integer, ShuffleMember> members = new TreeMap<>();
  private final Map<Integer, ShuffleSender> senders = new TreeMap<>();
  private final Status[] statuses;
  private final ThrottledTask releaseRequests;

  private final NavigableMap<Long, StreamBarrier> barriers = new TreeMap<>();
  private final LogLink.Participant participant = new Reconnection();
  private Map<String, BitSet> indexesByServer;
  private Set<Long> sentBarrierRevisions = Set.of();
  private Summary summary = new Summary(0, 0, 0, false, 0, 0, HeldTimes.NONE, 0);
  private long timeRequestNanos;
  private boolean isPublishScheduled;
  private boolean needsReply = true;

  /**
   * What all partitions have reported.
   *
   * @param activeRevision the highest of any partition, as is {@code hasRecords}. The other numbers
   *     are the lowest
   */
  public record Summary(
      long readyRevision,
      long committedRevision,
      long activeRevision,
      boolean hasRecords,
      long timeNanos,
      long floorNanos,
      HeldTimes heldTimes,
      long oldestHeldRevision) {
    /**
     * Returns that of an entry after {@code head} whose latest barrier has {@code barrierRevision}.
     */
    public long getOldestHeldRevisionAfter(Mark head, long barrierRevision) {
      RevisionRange revisions = head.revisions();
      return revisions == null
          ? barrierRevision
          : Math.clamp(oldestHeldRevision, revisions.oldestHeldRevision(), barrierRevision);
    }

    /**
     * Returns those of the entry after {@code head}, whose time is not below that of {@code head}.
     */
    public HeldTimes getHeldTimesAfter(Mark head) {
      return timeNanos >= head.ingestTimeNanos() ? heldTimes : head.getHeldTimes();
    }
  }

  ShuffleGroup(ShufflePeers peers, Runnable onClosed) {
    this.peers = peers;
    this.onClosed = onClosed;
    loop = peers.getLoop();
    receiver = new ShuffleReceiver(peers, this);
    indexesByServer = peers.groupByServer();
    timeRequestNanos = loop.getMonotonicNanos() - MAX_TIME_LAG_NANOS;
    releaseRequests =
        new ThrottledTask(loop, MIN_TIME_REQUEST_INTERVAL_NANOS, () -> broadcastTimeRequest(true));
    statuses = new Status[peers.partitionCount()];
    for (int index = 0; index < statuses.length; index++) {
      statuses[index] = new Status(index, 0, 0, 0, 0, false, 0, 0, HeldTimes.NONE, 0, List.of());
      peers.getLink(index).join(participant, participant);
    }
  }

  /** Adds the partition {@code index}, and returns the sender for its lanes. */
  public ShuffleSender addMember(int index, ShuffleMember member, Runnable onProgress) {
    ShuffleSender sender = new ShuffleSender(peers, this, onProgress);
    members.put(index, member);
    senders.put(index, sender);
    publishStatuses();
    return sender;
  }

  public void removeMember(int index) {
    members.remove(index);
    Objects.requireNonNull(senders.remove(index)).close();
    receiver.refuseUncommittedFrames();
    if (members.isEmpty()) {
      for (int other = 0; other < statuses.length; other++) {
        peers.getLink(other).leave(participant, participant);
      }
      onClosed.run();
    }
  }

  public Summary getSummary() {
    return summary;
  }

  /** Returns a view of the barriers that some partition lacks, and that a lane has reached. */
  public Collection<StreamBarrier> getBarriers() {
    return barriers.values();
  }

  /** Sends the statuses of the local partitions to all servers, after the current task. */
  public void publishStatuses() {
    if (!isPublishScheduled) {
      isPublishScheduled = true;
      loop.execute(this::sendStatuses);
    }
  }

  /**
   * Asks all inputs for their ingest time, unless that has just happened. A request with {@code
   * releasesHeldRows} also suspends their backlog limits, so it is delayed instead of dropped.
   */
  public void requestTime(boolean releasesHeldRows) {
    if (releasesHeldRows) {
      releaseRequests.requestRun();
    } else {
      requestTimeIfDue(MIN_TIME_REQUEST_INTERVAL_NANOS);
    }
  }

  /**
   * Appends an entry without rows if that advances the time or the oldest held revision of {@code
   * member}, and returns so.
   */
  public boolean tryAppendHeartbeat(ShuffleMember member) {
    return new StreamAppender(member.getLog().getWriter(), summary).tryAppendHeartbeat();
  }

  void onRowsAppended(long ingestTimeNanos) {
    if (ingestTimeNanos - summary.timeNanos() > MAX_TIME_LAG_NANOS) {
      requestTimeIfDue(MAX_TIME_LAG_NANOS);
    }
  }

  @Nullable ShuffleMember findMember(int index) {
    return members.get(index);
  }

  Map<String, BitSet> getIndexesByServer() {
    return indexesByServer;
  }

  ShuffleReceiver getReceiver() {
    return receiver;
  }

  void onMessage(String server, ShuffleMessage message) {
    switch (message) {
      case ShuffleMessage.Frame frame ->
          receiver.addFrame(server, frame.header(), BatchCodec.decodeRecords(frame.records()));
      case ShuffleMessage.Answer answer ->
          senders.values().forEach(sender -> sender.onAnswer(answer));
      case ShuffleMessage.Statuses received -> {
        if (received.needsReply()) {
          peers.sendMessage(server, createMessage(Set.of(), false));
        }
        applyStatuses(received);
      }
      case ShuffleMessage.TimeRequest request -> {
        timeRequestNanos = loop.getMonotonicNanos();
        members.values().forEach(member -> member.requestTime(request.releasesHeldRows()));
      }
    }
  }

  private void requestTimeIfDue(long minIntervalNanos) {
    if (loop.getMonotonicNanos() - timeRequestNanos >= minIntervalNanos) {
      broadcastTimeRequest(false);
    }
  }

  private void broadcastTimeRequest(boolean releasesHeldRows) {
    if (!members.isEmpty()) {
      timeRequestNanos = loop.getMonotonicNanos();
      broadcastMessage(new ShuffleMessage.TimeRequest(peers.nodeKey(), releasesHeldRows));
    }
  }

  private void broadcastMessage(ShuffleMessage message) {
    indexesByServer.keySet().forEach(server -> peers.sendMessage(server, message));
  }

  private void sendStatuses() {
    isPublishScheduled = false;
    if (members.isEmpty()) {
      return;
    }
    if (needsReply) {
      indexesByServer = peers.groupByServer();
      senders.values().forEach(ShuffleSender::resendSteps);
    }
    broadcastMessage(createMessage(needsReply ? Set.of() : sentBarrierRevisions, needsReply));
    sentBarrierRevisions = collectAwaitedBarriers().keySet();
    needsReply = false;
  }

  private ShuffleMessage createMessage(Set<Long> omittedRevisions, boolean asksForReply) {
    Map<Long, StreamBarrier> awaited = collectAwaitedBarriers();
    awaited.keySet().removeAll(omittedRevisions);
    return new ShuffleMessage.Statuses(
        peers.nodeKey(),
        members.values().stream().map(ShuffleMember::getStatus).toList(),
        List.copyOf(awaited.values()),
        asksForReply);
  }

  private Map<Long, StreamBarrier> collectAwaitedBarriers() {
    Map<Long, StreamBarrier> awaited = new TreeMap<>();
    for (ShuffleMember member : members.values()) {
      member.getAwaitedBarriers().forEach(next -> awaited.put(next.barrier().revision(), next));
    }
    return awaited;
  }

  private void applyStatuses(ShuffleMessage.Statuses received) {
    for (Status status : received.statuses()) {
      if (status.generation() >= statuses[status.index()].generation()) {
        statuses[status.index()] = status;
      }
    }
    summary = summarizeStatuses();
    for (Status status : statuses) {
      for (Outage step : status.clockSteps()) {
        members
            .values()
            .forEach(member ->
                member.getLog().getWriter().getState().getInputClockSteps().addStep(step));
      }
    }
    received.barriers().forEach(next -> barriers.putIfAbsent(next.barrier().revision(), next));
    barriers.headMap(summary.committedRevision(), true).clear();
    if (!barriers.isEmpty()) {
      receiver.appendFrames();
    }
    members.values().forEach(ShuffleMember::onGroupChanged);
  }

  private Summary summarizeStatuses() {
    long floorNanos = Long.MAX_VALUE;
    long readyRevision = Long.MAX_VALUE;
    long minCommittedRevision = Long.MAX_VALUE;
    long maxCommittedRevision = 0;
    long activeRevision = 0;
    boolean hasRecords = false;
    long timeNanos = Long.MAX_VALUE;
    HeldTimes heldTimes = HeldTimes.NONE;
    long oldestHeldRevision = Long.MAX_VALUE;
    for (Status status : statuses) {
      readyRevision = Math.min(readyRevision, status.readyRevision());
      minCommittedRevision = Math.min(minCommittedRevision, status.committedRevision());
      maxCommittedRevision = Math.max(maxCommittedRevision, status.committedRevision());
      activeRevision = Math.max(activeRevision, status.activeRevision());
      hasRecords |= status.hasRecords();
      heldTimes = heldTimes.addAll(status.heldTimes());
      timeNanos = Math.min(timeNanos, status.timeNanos());
      floorNanos = Math.min(floorNanos, status.floorNanos());
      oldestHeldRevision = Math.min(oldestHeldRevision, status.oldestHeldRevision());
    }
    // A status from before a barrier does not cover the inputs which that barrier has connected.
    boolean hasTime = timeNanos != Long.MAX_VALUE && readyRevision >= maxCommittedRevision;
    return new Summary(
        readyRevision,
        minCommittedRevision,
        activeRevision,
        hasRecords,
        hasTime ? timeNanos : 0,
        floorNanos,
        heldTimes,
        oldestHeldRevision);
  }

  /** Repeats all messages once a partition has moved, or a session has been reset. */
  private final class Reconnection implements LogLink.Participant {
    @Override
    public void resend() {
      needsReply = true;
      publishStatuses();
    }

    @Override
    public void onResponse(LogResponse response) {}
  }
}
