package dev.penstock.engine.source;

import dev.penstock.core.connector.SourceConnection;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.state.HashRing;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Drops a row that repeats the latest row with its identity. A correction passes, and so does a
 * correction back to an earlier value. It indexes the replicated ring, on the primary only.
 */
final class IdentityFilter {
  /** The identity of a marker whose content is a hash of the fields that form identities. */
  private static final long FIELDS_IDENTITY = -1;

  private static final int NO_SLOT = -1;

  private final HashRing state;

  /** A chained hash table of the ring's latest slot for each identity. */
  private int[] firstSlotsByBucket = {};

  private int[] nextSlotsInBucket = {};

  /** The number of the ring's latest slots that the table lacks. */
  private int unindexedCount;

  /** The rows that are not in the ring yet. */
  private SequencedMap<Long, Long> addedContentsByIdentity = new LinkedHashMap<>();

  /** Whether those rows replace all of the ring's, or have other identity fields. */
  private boolean isRingOutdated;

  private LongStream.Builder added = LongStream.builder();

  private int addedCount;

  IdentityFilter(HashRing state) {
    this.state = state;
  }

  /** Returns the indexes of the rows whose {@code identities} are new, and records those. */
  int[] selectNewRows(long[] identities) {
    return IntStream.range(0, identities.length / 2)
        .filter(row -> addIdentity(identities, row))
        .toArray();
  }

  /** Records {@code row} as the latest of its identity, and returns whether it is no repetition. */
  boolean addIdentity(long[] identities, int row) {
    long content = identities[2 * row];
    long identity = identities[2 * row + 1];
    if (content == 0 && identity == 0) {
      return true;
    }
    Long latestContent = findContent(identity);
    if (latestContent != null && latestContent == content) {
      return false;
    }
    if (latestContent != null && identity == FIELDS_IDENTITY) {
      isRingOutdated = true;
      addedContentsByIdentity.clear();
    }
    addedContentsByIdentity.putLast(identity, content);
    if (addedContentsByIdentity.size() > SourceConnection.IDENTITY_WINDOW) {
      addedContentsByIdentity.pollFirstEntry();
      isRingOutdated = true;
    }
    addedCount++;
    added.add(content).add(identity);
    return true;
  }

  /** Forgets the identities of other fields, which would be outdated if those fields returned. */
  void setFieldsHash(long fieldsHash) {
    addIdentity(new long[] {fieldsHash, FIELDS_IDENTITY}, 0);
  }

  private @Nullable Long findContent(long identity) {
    Long content = addedContentsByIdentity.get(identity);
    if (content != null || isRingOutdated) {
      return content;
    }
    updateIndex();
    int slot = findSlot(identity);
    return slot == NO_SLOT ? null : state.getSlots()[2 * slot];
  }

  private void updateIndex() {
    int slotCount = state.getSlots().length / 2;
    if (slotCount != nextSlotsInBucket.length) {
      nextSlotsInBucket = new int[slotCount];
      firstSlotsByBucket = new int[slotCount];
      Arrays.fill(firstSlotsByBucket, NO_SLOT);
      unindexedCount = slotCount;
    }
    for (; unindexedCount > 0; unindexedCount--) {
      indexSlot(Math.floorMod(state.getNextSlot() - unindexedCount, slotCount));
    }
  }

  private void indexSlot(int slot) {
    long[] ring = state.getSlots();
    long identity = ring[2 * slot + 1];
    int previousSlot = findSlot(identity);
    if (previousSlot != NO_SLOT) {
      unlinkSlot(previousSlot);
      if (identity == FIELDS_IDENTITY && ring[2 * previousSlot] != ring[2 * slot]) {
        Arrays.fill(firstSlotsByBucket, NO_SLOT);
      }
    }
    int bucket = getBucket(identity);
    nextSlotsInBucket[slot] = firstSlotsByBucket[bucket];
    firstSlotsByBucket[bucket] = slot;
  }

  private int findSlot(long identity) {
    int slot = firstSlotsByBucket.length == 0 ? NO_SLOT : firstSlotsByBucket[getBucket(identity)];
    while (slot != NO_SLOT && state.getSlots()[2 * slot + 1] != identity) {
      slot = nextSlotsInBucket[slot];
    }
    return slot;
  }

  /** Removes {@code slot} from the table, if it is there. */
  private void unlinkSlot(int slot) {
    int[] links = firstSlotsByBucket;
    int index = getBucket(state.getSlots()[2 * slot + 1]);
    while (links[index] != NO_SLOT && links[index] != slot) {
      index = links[index];
      links = nextSlotsInBucket;
    }
    if (links[index] == slot) {
      links[index] = nextSlotsInBucket[slot];
    }
  }

  private int getBucket(long identity) {
    return Hashing.hash(identity, firstSlotsByBucket.length - 1);
  }

  /** Adds the update for the identities recorded since the last call. It must be appended next. */
  void collectUpdate(List<StateUpdate> updates) {
    // Earlier identities would be overwritten at once, and might not fit in a log entry.
    int omittedCount = Math.max(0, addedCount - SourceConnection.IDENTITY_WINDOW);
    long[] hashes = added.build().skip(2L * omittedCount).toArray();
    addedCount = 0;
    added = LongStream.builder();
    if (hashes.length == 0) {
      return;
    }
    addedContentsByIdentity = new LinkedHashMap<>();
    isRingOutdated = false;
    unindexedCount = Math.min(hashes.length / 2, SourceConnection.IDENTITY_WINDOW);
    for (int i = 0; i < unindexedCount; i++) {
      int overwrittenSlot = (state.getNextSlot() + i) % SourceConnection.IDENTITY_WINDOW;
      if (overwrittenSlot < nextSlotsInBucket.length) {
        unlinkSlot(overwrittenSlot);
      }
    }
    updates.add(state.createAppend(hashes));
  }
}
