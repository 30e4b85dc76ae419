package dev.penstock.engine.shuffle;

import dev.penstock.core.Backoff;
import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.protocol.ShuffleMessage;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Sends the rows of one task's lanes to the partitions of their keys, in one frame for each step
 * and server. It repeats a step until all those partitions have committed it.
 */
public final class ShuffleSender {
  private static final long MAX_PENDING_BYTES = 4 << 20;
  private static final long STEP_OVERHEAD_BYTES = 1024;

  /** A larger frame would delay the replication of other logs, which shares the live lane. */
  private static final long MAX_LIVE_FRAME_BYTES = 1 << 20;

  private static final Backoff BACKOFF = Backoff.ofMillis(1, 50);

  /**
   * The re-keyed rows of one step.
   *
   * @param minRevision the barrier that they must follow
   * @param gapNanos see {@link ShuffleMessage.Header#gapNanos}; every partition must learn it
   * @param heldRevision see {@link ShuffleMessage.Header#heldRevision}
   */
  public record Rows(
      StreamHeader header, Records records, long minRevision, long gapNanos, long heldRevision) {}

  private static final class PendingStep {
    final Rows rows;
    final int[] indexesByRow;
    final BitSet uncommittedIndexes = new BitSet();
    final long sizeBytes;
    final Runnable onCommitted;

    PendingStep(Rows rows, int partitionCount, Runnable onCommitted) {
      this.rows = rows;
      this.onCommitted = onCommitted;
      sizeBytes = rows.records.getSizeBytes() + STEP_OVERHEAD_BYTES;
      indexesByRow = new int[rows.records.getRowCount()];
      for (int row = 0; row < indexesByRow.length; row++) {
        indexesByRow[row] = Keys.selectPartition(rows.records.keys(), row, partitionCount);
        uncommittedIndexes.set(indexesByRow[row]);
      }
      if (rows.gapNanos != 0) {
        uncommittedIndexes.set(0, partitionCount);
      }
    }

    Origin getOrigin() {
      return rows.header.origin();
    }
  }

  private record SentFrame(PendingStep step, BitSet indexes) {}

  private final ShufflePeers peers;
  private final ShuffleGroup group;
  private final Runnable onProgress;
  private final LinkedHashSet<PendingStep> steps = new LinkedHashSet<>();
  private final Map<Long, SentFrame> framesById = new HashMap<>();

  /** By input, the position of the last step that was sent to each partition. */
  private final Map<Long, long[]> sentPositionsByInputId = new HashMap<>();

  private long pendingBytes;

  /** After a refusal, only the oldest step is sent until it is committed. */
  private boolean isProbing;

  private EventLoop.@Nullable Timer retryTimer;
  private long retryNanos = BACKOFF.minNanos();
  private long progressNanos;

  ShuffleSender(ShufflePeers peers, ShuffleGroup group, Runnable onProgress) {
    this.peers = peers;
    this.group = group;
    this.onProgress = onProgress;
  }

  public boolean hasCapacity() {
    return !isProbing && pendingBytes < MAX_PENDING_BYTES;
  }

  /** Sends {@code rows}, which must have a row or a gap. */
  public void sendRows(Rows rows, Runnable onCommitted) {
    if (steps.isEmpty()) {
      progressNanos = peers.getLoop().getMonotonicNanos();
    }
    PendingStep step = new PendingStep(rows, peers.partitionCount(), onCommitted);
    steps.add(step);
    pendingBytes += step.sizeBytes;
    if (!isProbing) {
      sendStep(step);
    }
  }

  public boolean hasPendingSteps(long inputId) {
    return steps.stream().anyMatch(step -> step.getOrigin().partitionId() == inputId);
  }

  /** Returns an ingest time that precedes all uncommitted rows. */
  public long getCommittedNanos() {
    return steps.stream()
        .mapToLong(step -> Math.max(0, step.getOrigin().ingestTimeNanos() - 1))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the held times of the steps with uncommitted rows. */
  public HeldTimes getPendingTimes() {
    return steps.stream()
        .map(step -> step.rows.header.mark().getHeldTimes())
        .reduce(HeldTimes.NONE, HeldTimes::addAll);
  }

  /** Returns the lowest {@link Rows#heldRevision} of the uncommitted rows that have one. */
  public long getOldestHeldRevision() {
    return steps.stream()
        .mapToLong(step -> step.rows.heldRevision)
        .filter(revision -> revision != 0)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the partitions that the oldest step needs, if no step has completed for a while. */
  public Optional<BitSet> findStalledIndexes(long timeoutNanos) {
    return steps.isEmpty() || peers.getLoop().getMonotonicNanos() - progressNanos < timeoutNanos
        ? Optional.empty()
        : Optional.of(steps.getFirst().uncommittedIndexes);
  }

  void onAnswer(ShuffleMessage.Answer answer) {
    if (framesById.isEmpty()) {
      return;
    }
    int stepCount = steps.size();
    answer.committedIds().forEach(this::completeFrame);
    if (answer.refusedIds().stream().anyMatch(framesById::containsKey)) {
      scheduleRetry();
    }
    if (steps.size() < stepCount) {
      progressNanos = peers.getLoop().getMonotonicNanos();
      if (isProbing && retryTimer == null) {
        isProbing = false;
        retryNanos = BACKOFF.minNanos();
        resendSteps();
      }
      onProgress.run();
    }
  }

  /** Forgets the frames in flight, and sends their rows to the current primaries. */
  void resendSteps() {
    close();
    framesById.clear();
    sentPositionsByInputId.clear();
    if (isProbing && steps.isEmpty()) {
      isProbing = false;
      onProgress.run();
    }
    for (PendingStep step : steps) {
      sendStep(step);
      if (isProbing) {
        return;
      }
    }
  }

  void close() {
    if (retryTimer != null) {
      retryTimer.cancel();
      retryTimer = null;
    }
  }

  private void completeFrame(long frameId) {
    SentFrame frame = framesById.remove(frameId);
    if (frame != null) {
      frame.step.uncommittedIndexes.andNot(frame.indexes);
      if (frame.step.uncommittedIndexes.isEmpty() && steps.remove(frame.step)) {
        pendingBytes -= frame.step.sizeBytes;
        frame.step.onCommitted.run();
      }
    }
  }

  private void scheduleRetry() {
    isProbing = true;
    if (retryTimer == null) {
      retryTimer = peers.getLoop().schedule(retryNanos, this::resendSteps);
      retryNanos = BACKOFF.getNextDelayNanos(retryNanos);
    }
  }

  /** A partition without a known primary gets the step once the slice has located it. */
  private void sendStep(PendingStep step) {
    group
        .getIndexesByServer()
        .forEach((server, serverIndexes) -> {
          if (serverIndexes.intersects(step.uncommittedIndexes)) {
            BitSet indexes = (BitSet) serverIndexes.clone();
            indexes.and(step.uncommittedIndexes);
            sendFrame(server, step, indexes);
          }
        });
  }

  private void sendFrame(String server, PendingStep step, BitSet indexes) {
    ShuffleMessage.Header header = createHeader(step, indexes);
    framesById.put(header.frameId(), new SentFrame(step, indexes));
    Records records = selectRows(step, indexes);
    if (server.equals(peers.localName())) {
      group.getReceiver().addFrame(server, header, records);
      return;
    }
    byte[] encoded = BatchCodec.encodeRecords(records);
    peers
        .endpoint()
        .send(
            server,
            encoded.length > MAX_LIVE_FRAME_BYTES ? Network.Lane.CATCH_UP : Network.Lane.LIVE,
            new ShuffleMessage.Frame(peers.nodeKey(), header, encoded));
  }

  private ShuffleMessage.Header createHeader(PendingStep step, BitSet indexSet) {
    long inputId = step.getOrigin().partitionId();
    Mark end = step.rows.header.mark();
    long[] sentPositions =
        sentPositionsByInputId.computeIfAbsent(inputId, _ -> new long[peers.partitionCount()]);
    long[] indexes = new long[indexSet.cardinality()];
    long[] previousPositions = new long[indexes.length];
    for (int i = 0, index = -1; i < indexes.length; i++) {
      index = indexSet.nextSetBit(index + 1);
      indexes[i] = index;
      previousPositions[i] = sentPositions[index];
      sentPositions[index] = end.position();
    }
    long firstNumber = step.rows.records.origin().firstRecordNumber();
    return new ShuffleMessage.Header(
        peers.getLink(0).allocateId(),
        inputId,
        end.position() - (end.nextRecordNumber() - 1 - firstNumber),
        end.position(),
        step.rows.minRevision,
        step.rows.gapNanos,
        step.rows.heldRevision,
        indexes,
        previousPositions);
  }

  private static Records selectRows(PendingStep step, BitSet indexes) {
    int[] rows = new int[step.indexesByRow.length];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      count += indexes.get(step.indexesByRow[row]) ? 1 : 0;
    }
    return count == rows.length ? step.rows.records : step.rows.records.selectRows(rows, count);
  }
}
