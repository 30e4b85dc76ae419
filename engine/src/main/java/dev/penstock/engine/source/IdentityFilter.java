package dev.penstock.engine.source;

import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.state.HashRing;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Drops rows with a recent identity. It indexes the replicated ring, on the primary only. */
final class IdentityFilter {
  private final HashRing state;
  private final Set<UUID> index;
  private LongStream.Builder added = LongStream.builder();

  IdentityFilter(HashRing state) {
    this.state = state;
    index = state.createIndex();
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

  /** Records the identity of {@code row}, and returns whether it is new. */
  boolean addIdentity(long[] identities, int row) {
    if (!index.add(new UUID(identities[2 * row], identities[2 * row + 1]))) {
      return false;
    }
    added.add(identities[2 * row]).add(identities[2 * row + 1]);
    return true;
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
        index.remove(new UUID(hashes[2 * (i - window)], hashes[2 * (i - window) + 1]));
      } else if (ring.length > 0) {
        index.remove(new UUID(ring[2 * slot], ring[2 * slot + 1]));
      }
    }
    updates.add(state.createAppend(hashes));
  }
}
