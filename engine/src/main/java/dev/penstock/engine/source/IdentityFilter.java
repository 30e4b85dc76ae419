package dev.penstock.engine.source;

import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.state.HashRing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Drops a row that repeats the latest row with its identity. A correction passes, and so does a
 * correction back to an earlier value. It indexes the replicated ring, on the primary only.
 */
final class IdentityFilter {
  /** The identity of a marker whose content is a hash of the fields that form identities. */
  private static final long FIELDS_IDENTITY = -1;

  private record Latest(long content, long sequence) {}

  private final HashRing state;
  private final Map<Long, Latest> contentsByIdentity = new HashMap<>();
  private long nextSequence;
  private LongStream.Builder added = LongStream.builder();

  IdentityFilter(HashRing state) {
    this.state = state;
    long[] hashes = state.copyHashes();
    for (int i = 0; i < hashes.length; i += 2) {
      putContent(hashes[i + 1], hashes[i]);
    }
  }

  /** Returns the rows of {@code part} whose identities are new, and records those. */
  Batch selectNewRows(SourceConnection.Part part) {
    Batch batch = part.batch();
    long[] identities = part.identities();
    if (identities == null) {
      return batch;
    }
    int[] rows =
        IntStream.range(0, batch.rowCount()).filter(row -> addIdentity(identities, row)).toArray();
    return rows.length == batch.rowCount() ? batch : batch.selectRows(rows, rows.length);
  }

  /** Records {@code row} as the latest of its identity, and returns whether it is no repetition. */
  boolean addIdentity(long[] identities, int row) {
    long content = identities[2 * row];
    long identity = identities[2 * row + 1];
    if (content == 0 && identity == 0) {
      return true;
    }
    Latest latest = contentsByIdentity.get(identity);
    if (latest != null && latest.content == content) {
      return false;
    }
    putContent(identity, content);
    added.add(content).add(identity);
    return true;
  }

  /** Forgets the identities of other fields, which would be outdated if those fields returned. */
  void setFieldsHash(long fieldsHash) {
    addIdentity(new long[] {fieldsHash, FIELDS_IDENTITY}, 0);
  }

  private void putContent(long identity, long content) {
    Latest latest = new Latest(content, nextSequence++);
    Latest previous = contentsByIdentity.put(identity, latest);
    if (identity == FIELDS_IDENTITY && previous != null && previous.content != content) {
      contentsByIdentity.clear();
      contentsByIdentity.put(identity, latest);
    }
  }

  private void removeIfExpired(long identity) {
    contentsByIdentity.computeIfPresent(
        identity,
        (_, latest) ->
            nextSequence - latest.sequence > SourceConnection.IDENTITY_WINDOW ? null : latest);
  }

  /** Adds the update for the identities recorded since the last call. It must be appended next. */
  void collectUpdate(List<StateUpdate> updates) {
    long[] hashes = added.build().toArray();
    added = LongStream.builder();
    if (hashes.length == 0) {
      return;
    }
    int window = SourceConnection.IDENTITY_WINDOW;
    int count = hashes.length / 2;
    int firstSlot = state.getNextSlot();
    long[] ring = state.getSlots();
    for (int i = 0; i < count; i++) {
      int slot = (firstSlot + i) % window;
      if (i >= window) {
        removeIfExpired(hashes[2 * (i - window) + 1]);
      } else if (ring.length > 0) {
        removeIfExpired(ring[2 * slot + 1]);
      }
    }
    updates.add(state.createAppend(hashes));
  }
}
