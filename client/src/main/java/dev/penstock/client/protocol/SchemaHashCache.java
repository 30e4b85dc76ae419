package dev.penstock.client.protocol;

import dev.penstock.core.data.Schema;
import org.jspecify.annotations.Nullable;

/** Remembers the latest result of {@link FrameCodec#hashSchema}. Thread-safe. */
public final class SchemaHashCache {
  private record Entry(Schema schema, long hash) {}

  private volatile @Nullable Entry latest;

  public long getHash(Schema schema) {
    Entry entry = latest;
    if (entry == null || !entry.schema.equals(schema)) {
      entry = new Entry(schema, FrameCodec.hashSchema(schema));
      latest = entry;
    }
    return entry.hash;
  }
}
