package dev.penstock.cli.source;

import dev.penstock.client.IngestorLayout;
import dev.penstock.core.data.Batch;
import java.io.IOException;
import java.util.Map;

/** The ingestor that {@code send} writes to. */
interface Destination {
  /** Returns the ingestor's current schema and key. */
  IngestorLayout fetchLayout() throws IOException;

  /**
   * Appends {@code batch} once, however often it is repeated with the same identity.
   *
   * @param ingestorOptions those under which {@code batch} was decoded
   * @throws BatchRefusedException if the ingestor refuses the records or has another schema or
   *     other options
   */
  void appendBatch(
      String producerId, long sequence, Batch batch, Map<String, String> ingestorOptions)
      throws IOException;
}
