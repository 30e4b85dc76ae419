package dev.penstock.engine.feed;

import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.owner.DeadLetterStore;
import dev.penstock.operator.Junction;
import dev.penstock.slice.Barrier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  private final Feed feed;
  private final Subscription subscription;
  private final byte[] payload;
  private final StreamHeader header;
  private final @Nullable Barrier barrier;
  private final Map<Long, Barrier.FlowChange> flowChanges;
  private final Map<String, Optional<Junction.Output>> outputs = new HashMap<>();
  private Junction.@Nullable Output records;
  private int readCount;
  private long recordBytes;
  private long outputBytes;
  private @Nullable EntrySlices slices;
  private @Nullable FeedEntry latestSlice;

  /** The entry that this one is a slice of, or itself. */
  private final FeedEntry whole;

  FeedEntry(Feed feed, Subscription subscription, byte[] payload) {
    this.feed = feed;
    this.subscription = subscription;
    this.payload = payload;
    whole = this;
    header = EntryFormat.readHeader(payload);
    barrier = EntryFormat.readBarrier(payload);
    flowChanges =
        barrier == null
            ? Map.of()
            : barrier.flows().stream()
                .collect(Collectors.toMap(Barrier.FlowChange::nodeKey, change -> change));
  }

  private FeedEntry(FeedEntry whole, EntrySlices slices, int index) {
    this.whole = whole;
    feed = whole.feed;
    subscription = whole.subscription;
    payload = EntryFormat.NO_BYTES;
    header = slices.createHeader(index);
    barrier = null;
    flowChanges = Map.of();
    records = new Junction.Output(slices.selectRecords(index, header.origin()), null, List.of());
  }

  public StreamHeader getHeader() {
    return header;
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

  /** Returns the entry's records, or null if it has none. */
  public Junction.@Nullable Output getRecords() {
    if (records == null) {
      records = feed.getDecoder().decode(payload, header.origin());
      recordBytes = records == null ? 0 : getCharge(records);
      if (recordBytes > 0) {
        feed.onResized(this, recordBytes);
      }
    }
    return records;
  }

  /** Returns the outputs computed at this position, by node signature. */
  public Map<String, Optional<Junction.Output>> getOutputs() {
    return outputs;
  }

  /** Accounts for an output that is about to be put in {@link #getOutputs}. */
  public void reserveOutput(Junction.Output output) {
    long chargeBytes = getCharge(output);
    if (chargeBytes > 0) {
      if (whole.outputBytes > MAX_OUTPUT_BYTES) {
        outputs.clear();
        whole.addOutputBytes(-whole.outputBytes);
      }
      whole.addOutputBytes(chargeBytes);
    }
  }

  /** Returns the slice {@code index} of a large partition entry, and any other entry itself. */
  FeedEntry getSlice(int index) {
    if (slices == null) {
      Junction.Output decoded = feed.isPartitionLog() ? getRecords() : null;
      int sliceBytes = feed.getLimits().sliceBytes();
      if (decoded == null || decoded.records().batch().getSizeBytes() <= sliceBytes) {
        return this;
      }
      slices = new EntrySlices(header, decoded.records(), sliceBytes);
    }
    // Readers mostly advance together, so they share the latest slice and its outputs.
    if (latestSlice == null
        || latestSlice.getPosition() != slices.createHeader(index).mark().position()) {
      latestSlice = new FeedEntry(this, slices, index);
      addOutputBytes(-outputBytes);
    }
    return latestSlice;
  }

  /** Frees the records and outputs, which the next reader computes again. */
  void discardRecords() {
    long freedBytes = recordBytes + outputBytes;
    records = null;
    slices = null;
    latestSlice = null;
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

  private long getCharge(Junction.Output output) {
    long sizeBytes =
        output.records().batch().getSizeBytes()
            + (output.failures().isEmpty()
                ? 0
                : DeadLetterStore.estimateSizeBytes(output.failures()));
    return sizeBytes > (long) FREE_EXPANSION_FACTOR * payload.length ? sizeBytes : 0;
  }

  private void addOutputBytes(long deltaBytes) {
    outputBytes += deltaBytes;
    feed.onResized(this, deltaBytes);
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
