package dev.penstock.connectors.session;

import dev.penstock.core.connector.DecodedMessage;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Schema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies a source's {@code identity} to replayed messages, which pass no log. Not thread-safe. */
public final class RepetitionFilter {
  private final @Nullable IdentityHasher hasher;
  private final SequencedMap<Long, Long> contentsByIdentity = new LinkedHashMap<>();

  private boolean hasChangedReading;

  public RepetitionFilter(Schema schema, List<String> identityFields, MessageDecoders decoders) {
    hasher =
        identityFields.isEmpty()
            ? null
            : new IdentityHasher(schema, identityFields, decoders.findAmbiguousZone());
  }

  /** Returns the rows that differ from the latest earlier one with their identity. */
  public DecodedMessage selectNewRows(Batch batch) {
    if (hasher == null) {
      return new DecodedMessage(batch, IntStream.range(0, batch.rowCount()).toArray());
    }
    long[] hashes = hasher.hashRows(batch);
    int[] rows =
        IntStream.range(0, batch.rowCount())
            .filter(row -> addRow(hashes[2 * row], hashes[2 * row + 1]))
            .toArray();
    return new DecodedMessage(batch, rows);
  }

  /** Returns whether a row has differed from an earlier one with its identity. */
  public boolean hasChangedReading() {
    return hasChangedReading;
  }

  private boolean addRow(long content, long identity) {
    if (content == 0 && identity == 0) {
      return true;
    }
    if (Long.valueOf(content).equals(contentsByIdentity.get(identity))) {
      return false;
    }
    hasChangedReading |= contentsByIdentity.putLast(identity, content) != null;
    if (contentsByIdentity.size() > SourceConnection.IDENTITY_WINDOW) {
      contentsByIdentity.pollFirstEntry();
    }
    return true;
  }
}
