package dev.penstock.ingest;

import dev.penstock.core.data.FieldBinding;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What both entry points do with the bytes that a source sends. */
final class Payloads {
  static final int MAX_PRODUCER_ID_LENGTH = 200;

  private Payloads() {}

  static String qualifyProducerId(String producerId, @Nullable FieldBinding binding) {
    return binding == null ? producerId : binding.qualifyProducerId(producerId);
  }

  /**
   * Returns the hash by which a reused sequence is told from a retry: two hardware-accelerated
   * checksums with different polynomials. It is stored in logs, so it must not change.
   *
   * @param interpretation the format and the options under which the bytes are read
   */
  static long hashContent(String interpretation, byte[] data, int offset, int length) {
    CRC32C high = new CRC32C();
    CRC32 low = new CRC32();
    high.update(data, offset, length);
    low.update(data, offset, length);
    return (high.getValue() << Integer.SIZE | low.getValue()) + interpretation.hashCode();
  }
}
