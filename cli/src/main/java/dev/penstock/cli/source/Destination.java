package dev.penstock.cli.source;

import dev.penstock.client.IngestorLayout;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.FieldBinding;
import dev.penstock.core.data.RestoreGap;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The ingestor that {@code send} writes to. */
interface Destination {
  /** Returns the ingestor's current schema and key. */
  IngestorLayout fetchLayout() throws IOException;

  /** Returns the gaps that came with the latest layout, oldest first. */
  List<RestoreGap> getRestoreGaps();

  /** Returns {@link dev.penstock.client.Producer#getLineage}, which is not empty. */
  List<String> getLineage();

  /** Returns the binding of the token, as of the latest layout. */
  @Nullable FieldBinding getBinding();

  /** Returns the current time by the cluster's wall clock. */
  long getClusterNanos();

  /**
   * Returns whether the ingestor has accepted records under {@code sequence} or a later one. If
   * not, the call may use that sequence up, and still returns false when it is repeated.
   */
  boolean probeRequest(String producerId, long sequence) throws IOException;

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
