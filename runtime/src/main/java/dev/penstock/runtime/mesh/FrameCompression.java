package dev.penstock.runtime.mesh;

import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/** The payload of a compressed frame: the message's protocol id, its length and an LZ4 block. */
final class FrameCompression {
  static final int PROTOCOL_ID = -1;

  /** Smaller messages hardly shrink. */
  static final int MIN_PAYLOAD_BYTES = 2048;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** A message as it was before compression. */
  record Message(int protocolId, ByteBuffer payload) {}

  private FrameCompression() {}

  static byte[] compress(int protocolId, byte[] payload) {
    LZ4Compressor compressor = LZ4Factory.fastestInstance().fastCompressor();
    byte[] frame = new byte[HEADER_BYTES + compressor.maxCompressedLength(payload.length)];
    ByteBuffer.wrap(frame).putInt(protocolId).putInt(payload.length);
    int blockBytes = compressor.compress(payload, 0, payload.length, frame, HEADER_BYTES);
    return Arrays.copyOf(frame, HEADER_BYTES + blockBytes);
  }

  /** Throws an unchecked exception if {@code frame} is malformed. */
  static Message decompress(ByteBuffer frame) {
    int protocolId = frame.getInt();
    int length = frame.getInt();
    if (length < 0 || length > MeshNetwork.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException("Invalid decompressed length=" + length);
    }
    ByteBuffer payload = ByteBuffer.allocate(length);
    LZ4Factory.fastestInstance().safeDecompressor().decompress(frame, payload);
    return new Message(protocolId, payload.flip());
  }
}
