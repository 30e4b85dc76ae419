package dev.penstock.engine.protocol;

import dev.penstock.slice.SliceItem.RemovedSource;
import java.util.Map;

/** The protocol by which partition 0 passes on the state of a removed source. */
public sealed interface SourceMessage {
  /** Asks partition 0 of an ingestor for what its removed source has read. */
  record ProgressRequest(RemovedSource source) implements SourceMessage {}

  /** The source's final state. The hashes are its rings' slots, oldest first. */
  record Progress(
      RemovedSource source, Map<String, Long> positions, long[] identities, long[] messageHashes)
      implements SourceMessage {}
}
