package dev.penstock.cli.source;

import java.io.IOException;
import java.io.InputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;

/** Passes on a whole stream, and digests only its first bytes. */
final class PrefixDigestInputStream extends DigestInputStream {
  private long remainingCount;

  PrefixDigestInputStream(InputStream stream, MessageDigest digest, long byteCount) {
    super(stream, digest);
    remainingCount = byteCount;
  }

  @Override
  public int read() throws IOException {
    byte[] next = readNBytes(1);
    return next.length == 0 ? -1 : Byte.toUnsignedInt(next[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = in.read(target, offset, length);
    int prefixCount = (int) Math.clamp(count, 0, remainingCount);
    digest.update(target, offset, prefixCount);
    remainingCount -= prefixCount;
    return count;
  }
}
