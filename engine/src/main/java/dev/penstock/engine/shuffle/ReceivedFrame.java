package dev.penstock.engine.shuffle;

import dev.penstock.core.data.Records;
import dev.penstock.engine.protocol.ShuffleMessage;

/** A decoded {@link ShuffleMessage.Frame} from {@code server}. */
record ReceivedFrame(String server, ShuffleMessage.Header header, Records records) {
  /** Never decreases among the frames of one input. */
  long getTimeNanos() {
    return records.origin().ingestTimeNanos();
  }
}
