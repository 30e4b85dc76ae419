package dev.penstock.engine.link;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.execution.WriteWindow;
import dev.penstock.engine.owner.DeadLetterStore;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeIds;
import dev.penstock.slice.SliceItem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one node's failed records to its dead-letter log. One request is in flight, so the log sees
 * each partition's positions in order and can drop duplicates. A large group takes several
 * requests.
 */
public final class DeadLetterWriter implements LogLink.Participant {
  private static final long MAX_QUEUED_BYTES = 1 << 20;
  private static final long REFUSAL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private record Queued(LogRequest.LetterGroup group, long sizeBytes, Runnable onDurable) {}

  private final LogLinks links;
  private final long writerId;
  private final long nodeKey;
  private final String nodeId;
  private final WriteWindow.@Nullable Usage usage;
  private final ArrayDeque<Queued> queue = new ArrayDeque<>();
  private LogRequest.@Nullable AppendLetters inFlight;
  private long queuedBytes;

  /** The number of durable letters of the first queued group. */
  private int writtenCount;

  private boolean isRefused;

  public DeadLetterWriter(LogLinks links, long writerId, String nodeId) {
    this(links, writerId, nodeId, true, null);
  }

  /**
   * Creates a writer that counts its unacknowledged letters in {@code usage}.
   *
   * @param isOwnNode false if {@code nodeId} is upstream of the writer
   */
  public DeadLetterWriter(
      LogLinks links,
      long writerId,
      String nodeId,
      boolean isOwnNode,
      WriteWindow.@Nullable Usage usage) {
    this.usage = usage;
    this.links = links;
    this.writerId = writerId;
    this.nodeKey = isOwnNode ? FlowNode.getNodeKey(writerId) : 0;
    this.nodeId = nodeId;
  }

  /** Returns whether the node should stop reading until an {@code onDurable} callback runs. */
  public boolean isFull() {
    return queuedBytes >= MAX_QUEUED_BYTES;
  }

  public @Nullable String getError() {
    return isRefused
        ? "The dead-letter log is full for pipeline %s, so %s waits; purge the pipeline's dead letters"
            .formatted(NodeIds.getPipeline(nodeId), nodeId)
        : null;
  }

  public void write(LogRequest.LetterGroup group, Runnable onDurable) {
    queue.add(new Queued(group, DeadLetterStore.estimateSizeBytes(group.failures()), onDurable));
    queuedBytes += queue.getLast().sizeBytes();
    if (usage != null) {
      usage.addBytes(queue.getLast().sizeBytes());
    }
    sendQueued();
  }

  /** Runs {@code action} once everything written so far is durable. */
  public void runWhenWritten(Runnable action) {
    if (queue.isEmpty()) {
      action.run();
    } else {
      write(new LogRequest.LetterGroup(0, -1, List.of()), action);
    }
  }

  public void close() {
    queue.clear();
    endRequest();
  }

  @Override
  public void resend() {
    if (inFlight != null) {
      getLink().send(inFlight);
    }
  }

  @Override
  public void onResponse(LogResponse response) {
    List<LogRequest.LetterGroup> groups = Objects.requireNonNull(inFlight).groups();
    LogRequest.LetterGroup last = groups.getLast();
    int groupCount = groups.size() - (last.isLast() ? 0 : 1);
    endRequest();
    isRefused = !((LogResponse.LettersAppended) response).accepted();
    if (isRefused) {
      links.getLoop().schedule(REFUSAL_RETRY_NANOS, this::sendQueued);
      return;
    }
    writtenCount = last.isLast() ? 0 : last.firstIndex() + last.failures().size();
    List<Queued> durable = new ArrayList<>();
    while (durable.size() < groupCount) {
      durable.add(queue.remove());
      queuedBytes -= durable.getLast().sizeBytes();
    }
    if (usage != null) {
      usage.releaseBytes(durable.stream().mapToLong(Queued::sizeBytes).sum());
    }
    sendQueued();
    durable.forEach(queued -> queued.onDurable().run());
  }

  private void sendQueued() {
    if (inFlight != null || queue.isEmpty()) {
      return;
    }
    List<LogRequest.LetterGroup> groups = new ArrayList<>();
    // While the log refuses, one letter is enough to find out when it stops.
    long maxBytes = isRefused ? 1 : MAX_QUEUED_BYTES;
    long sizeBytes = 0;
    for (Iterator<Queued> next = queue.iterator(); next.hasNext() && sizeBytes < maxBytes; ) {
      LogRequest.LetterGroup group = next.next().group();
      int firstIndex = groups.isEmpty() ? writtenCount : 0;
      int index = firstIndex;
      List<RecordFailure> letters = new ArrayList<>();
      while (index < group.failures().size() && sizeBytes < maxBytes) {
        letters.add(group.failures().get(index++).withWriterKey(nodeKey));
        sizeBytes += DeadLetterStore.estimateSizeBytes(List.of(letters.getLast()));
      }
      groups.add(
          new LogRequest.LetterGroup(
              group.partitionId(),
              group.position(),
              letters,
              firstIndex,
              index == group.failures().size(),
              group.source()));
    }
    LogLink link = getLink();
    inFlight =
        new LogRequest.AppendLetters(link.getLogId(), link.allocateId(), writerId, nodeId, groups);
    link.join(inFlight.requestId(), this);
    resend();
  }

  private void endRequest() {
    if (inFlight != null) {
      getLink().leave(inFlight.requestId(), this);
      inFlight = null;
    }
  }

  private LogLink getLink() {
    return links.getLink(SliceItem.getDeadLetterLogId(nodeId));
  }
}
