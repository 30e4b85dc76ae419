package dev.penstock.server.backup;

import dev.penstock.protocol.RecordCodec;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Factory;

/** Writes an archive as a stream. {@code docs/storage.md} has the layout. */
public final class ArchiveWriter {
  static final int MAGIC = 0x5053424B; // "PSBK"
  static final int VERSION = 1;
  static final RecordCodec<ArchivePart> CODEC = RecordCodec.of(ArchivePart.class);

  private final DataOutputStream output;
  private long frameIndex;

  public ArchiveWriter(OutputStream stream) throws IOException {
    output = new DataOutputStream(stream);
    output.writeInt(MAGIC);
    output.writeInt(VERSION);
  }

  public void writePart(ArchivePart part) throws IOException {
    byte[] encoded = CODEC.encode(part);
    byte[] block = LZ4Factory.fastestInstance().fastCompressor().compress(encoded);
    output.writeInt(block.length);
    output.writeInt(encoded.length);
    output.writeInt(computeChecksum(frameIndex++, encoded.length, block));
    output.write(block);
  }

  /** Covers the frame's index, so that a missing or repeated frame is detected. */
  static int computeChecksum(long frameIndex, int partBytes, byte[] block) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
            .putLong(frameIndex)
            .putInt(partBytes)
            .flip());
    checksum.update(block);
    return (int) checksum.getValue();
  }
}
