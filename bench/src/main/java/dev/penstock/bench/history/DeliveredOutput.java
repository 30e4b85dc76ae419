package dev.penstock.bench.history;

import dev.penstock.bench.reference.Hashes;
import dev.penstock.bench.reference.Readings;
import java.util.function.Supplier;

/** One output as a sink received it, reduced to what the checker compares. */
final class DeliveredOutput {
  private static final long SITE_HASH = Hashes.hashName(Readings.SITE_FIELD);
  private static final long SEQUENCE_HASH = Hashes.hashName(Readings.SEQUENCE_FIELD);
  private static final long TIME_HASH = Hashes.hashName(Readings.TIME_FIELD);
  private static final long REVISION_HASH = Hashes.hashName("_revision");

  String id = "";
  String suffix = "";
  long idHash;
  long revision = -1;
  long site = -1;
  long sequence = -1;
  long scheduledNanos = Long.MIN_VALUE;
  long contentHash;

  /** Renders the output for a message. */
  Supplier<String> text = () -> "";

  void setId(String idText) {
    RecordId parsed = RecordId.parseId(idText);
    id = idText;
    suffix = parsed.suffix();
    idHash = Hashes.hashPair(parsed.partitionId(), parsed.recordNumber());
  }

  /** Adds a non-null field other than {@code _id}. The hash of an integer is its value. */
  void addField(long nameHash, long valueHash) {
    if (nameHash == REVISION_HASH) {
      revision = valueHash;
      return;
    }
    contentHash += Hashes.hashField(nameHash, valueHash);
    if (nameHash == SITE_HASH) {
      site = valueHash;
    } else if (nameHash == SEQUENCE_HASH) {
      sequence = valueHash;
    } else if (nameHash == TIME_HASH) {
      scheduledNanos = valueHash;
    }
  }
}
