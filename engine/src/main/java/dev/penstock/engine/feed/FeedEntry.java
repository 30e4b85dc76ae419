package dev.penstock.engine.feed;

import dev.penstock.engine.entry.EntryBody;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.owner.DeadLetterStore;
import dev.penstock.operator.Junction;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.CursorKey;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One stream entry in a server's buffer, with the node outputs that tasks have computed from it.
 */
public final class FeedEntry {
  /** Above this size of its outputs, an entry computes them again instead of keeping them. */
  private static final long MAX_OUTPUT_BYTES = 48 << 20;

  /** Records and outputs up to this multiple of the payload mostly share columns, and are free. */
  private static final int FREE_EXPANSION_FACTOR = 8;

  private static final int MAX_FREE_OUTPUT_COUNT = 32;

  private final Feed feed;
  private final Subscription subscription;
  private final byte[] payload;
  private final StreamHeader header;
  private final boolean marksGap;
  private final @Nullable Barrier barrier;
  private final Map<Long, Barrier.FlowChange> flowChanges;
  private final Map<String, Optional<Junction.Output>> outputs = new ConcurrentHashMap<>();

  /** Computes the records of a slice or a part. */
  private @Nullable Supplier<Junction.@Nullable Output> selector;

  private Junction.@Nullable Output records;
  private int readCount;
  private long recordBytes;

  /** The charge for the outputs of this entry and, if it is whole, of its slices and parts. */
  private long outputBytes;

  private @Nullable EntrySlices slices;
  private @Nullable FeedEntry latestSlice;
  private @Nullable FeedEntry latestPart;
  private @Nullable FeedEntry remainder;

  /** The entry that this one is a slice or a part of, or itself. */
  private final FeedEntry whole;

  FeedEntry(Feed feed, Subscription subscription, byte[] payload) {
    this.feed = feed;
    this.subscription = subscription;
    this.payload = payload;
    whole = this;
    header = EntryFormat.readHeader(payload);
    boolean isIngested = feed.isPartitionLog() && header.mark().revisions() == null;
    marksGap = !isIngested && EntryBody.marksGap(payload);
    barrier = EntryFormat.readBarrier(payload);
    flowChanges =
        barrier == null
            ? Map.of()
            : barrier.flows().stream()
                .collect(Collectors.toMap(Barrier.FlowChange::nodeKey, change -> change));
  }

  private FeedEntry(
      FeedEntry whole, StreamHeader header, Supplier<Junction.@Nullable Output> selector) {
    this.whole = whole;
    feed = whole.feed;
    subscription = whole.subscription;
    payload = EntryFormat.NO_BYTES;
    this.header = header;
    marksGap = whole.marksGap;
    barrier = null;
    flowChanges = Map.of();
    this.selector = selector;
  }

  public StreamHeader getHeader() {
    return header;
  }

  /** See {@link EntryBody#marksGap}. */
  public boolean marksGap() {
    return marksGap;
  }

  /**
   * Returns the latest ingest time of the entry, its rows and those that a discard has dropped from
   * it. The time of a keyed relay's stream can lag far behind that of its rows.
   */
  public long getLatestIngestTimeNanos() {
    long entryNanos = header.origin().ingestTimeNanos();
    if (header.mark().revisions() == null) {
      return entryNanos;
    }
    Junction.Output rows = getRecords();
    return Math.max(
        Math.max(entryNanos, EntryBody.readGapNanos(whole.payload)),
        rows == null ? entryNanos : rows.records().getLatestIngestTimeNanos());
  }

  public long getPosition() {
    return header.mark().position();
  }

  public @Nullable Barrier getBarrier() {
    return barrier;
  }

  /** Returns how this barrier changes the node's flow; null if the flow is out of scope. */
  public Barrier.@Nullable FlowChange findFlowChange(long nodeKey) {
    return flowChanges.get(nodeKey);
  }

  /**
   * Returns the change with which this entry closes the segment, or null. After a declared loss, a
   * log can repeat the barrier of an earlier segment.
   */
  public Barrier.@Nullable FlowChange findClosingChange(CursorKey segment) {
    Barrier closing = getBarrier();
    return closing == null || closing.revision() <= segment.openRevision()
        ? null
        : findFlowChange(segment.nodeKey());
  }

  /** Returns the stream's next entry if it is buffered and cheap to decode; otherwise null. */
  public @Nullable FeedEntry findSmallSuccessor() {
    FeedEntry next = feed.findEntryAfter(getPosition());
    return next == null || next.getSizeBytes() > feed.getLimits().sliceBytes() ? null : next;
  }

  /** Returns the entry's records, or null if it has none. */
  public Junction.@Nullable Output getRecords() {
    if (records == null && selector != null) {
      records = selector.get();
    } else if (records == null) {
      records = feed.getDecoder().decode(payload, header.origin());
      recordBytes = records == null ? 0 : getCharge(records, true);
      if (recordBytes > 0) {
        feed.onResized(this, recordBytes);
      }
    }
    return records;
  }

  /** Returns the outputs computed at this position, by node signature. Any thread may read them. */
  public Map<String, Optional<Junction.Output>> getOutputs() {
    return outputs;
  }

  /** Adds to {@link #getOutputs}, from which it may remove earlier ones. */
  public void shareOutput(String key, Optional<Junction.Output> output) {
    long chargeBytes =
        output.isEmpty() ? 0 : getCharge(output.get(), outputs.size() < MAX_FREE_OUTPUT_COUNT);
    if (chargeBytes > 0 && outputBytes > MAX_OUTPUT_BYTES) {
      discardOutputs();
    }
    if (outputs.putIfAbsent(key, output) == null && chargeBytes > 0) {
      addOutputBytes(chargeBytes);
    }
  }

  /** Returns how many of the stream's records the entry covers. */
  public long getRecordCount() {
    return header.mark().nextRecordNumber() - header.origin().firstRecordNumber();
  }

  /** Returns whether the entry covers several records, and has a free position for each. */
  public boolean isDivisible() {
    return getRecordCount() > 1 && getPosition() - getRecordCount() >= header.previousPosition();
  }

  /**
   * Returns the rows that derive from the record numbers {@code [firstNumber, endNumber)} as an
   * entry. Its position is lower by one for each record of this entry that follows it, so it is the
   * same in every log.
   */
  public FeedEntry getPart(long firstNumber, long endNumber) {
    if (coversExactly(firstNumber, endNumber)) {
      return this;
    }
    // Readers mostly advance together, so they share the latest parts and their outputs.
    if (endNumber == header.mark().nextRecordNumber()) {
      remainder = reusePart(remainder, firstNumber, endNumber);
      return remainder;
    }
    latestPart = reusePart(latestPart, firstNumber, endNumber);
    return latestPart;
  }

  /** Returns the slice {@code index} of a large partition entry, and any other entry itself. */
  FeedEntry getSlice(int index) {
    if (slices == null) {
      Junction.Output decoded = feed.isPartitionLog() ? getRecords() : null;
      int sliceBytes = feed.getLimits().sliceBytes();
      if (decoded == null || decoded.records().batch().getSizeBytes() <= sliceBytes) {
        return this;
      }
      slices =
          new EntrySlices(header, decoded, sliceBytes, EntryFormat.hasRecordPositions(payload));
    }
    // Readers mostly advance together, so they share the latest slice and its outputs.
    if (latestSlice == null
        || latestSlice.getPosition() != slices.createHeader(index).mark().position()) {
      discardOutputs();
      EntrySlices source = slices;
      latestSlice =
          new FeedEntry(this, slices.createHeader(index), () -> source.selectRecords(index));
    }
    return latestSlice;
  }

  /** Frees the records and outputs, which the next reader computes again. */
  void discardRecords() {
    long freedBytes = recordBytes + outputBytes;
    records = null;
    slices = null;
    latestSlice = null;
    latestPart = null;
    remainder = null;
    outputs.clear();
    recordBytes = 0;
    outputBytes = 0;
    feed.onResized(this, -freedBytes);
  }

  FeedEntry getWhole() {
    return whole;
  }

  /** Returns the approximate memory of the payload and of what is computed from it. */
  long getRetainedBytes() {
    return payload.length + recordBytes + outputBytes;
  }

  private FeedEntry reusePart(@Nullable FeedEntry part, long firstNumber, long endNumber) {
    if (part != null && part.coversExactly(firstNumber, endNumber)) {
      return part;
    }
    if (part != null) {
      part.discardOutputs();
    }
    long endPosition = getPosition() - (header.mark().nextRecordNumber() - endNumber);
    return new FeedEntry(
        whole,
        header.selectRange(
            firstNumber, endNumber, endPosition - (endNumber - firstNumber), endPosition),
        () -> {
          Junction.Output all = getRecords();
          return all == null ? null : EntrySlices.selectRecords(all, firstNumber, endNumber);
        });
  }

  private boolean coversExactly(long firstNumber, long endNumber) {
    return firstNumber == header.origin().firstRecordNumber()
        && endNumber == header.mark().nextRecordNumber();
  }

  private void discardOutputs() {
    outputs.clear();
    addOutputBytes(-outputBytes);
  }

  private long getCharge(Junction.Output output, boolean canBeFree) {
    long sizeBytes =
        output.records().batch().getSizeBytes()
            + (output.failures().isEmpty()
                ? 0
                : DeadLetterStore.estimateSizeBytes(output.failures()));
    return canBeFree && sizeBytes <= (long) FREE_EXPANSION_FACTOR * payload.length ? 0 : sizeBytes;
  }

  private void addOutputBytes(long deltaBytes) {
    outputBytes += deltaBytes;
    if (whole.equals(this)) {
      feed.onResized(this, deltaBytes);
    } else {
      // The whole entry stops counting a slice when it creates the next one.
      whole.addOutputBytes(Math.max(deltaBytes, -whole.outputBytes));
    }
  }

  Feed getFeed() {
    return feed;
  }

  Subscription getSubscription() {
    return subscription;
  }

  int getSizeBytes() {
    return payload.length;
  }

  int incrementReadCount() {
    return ++readCount;
  }
}
