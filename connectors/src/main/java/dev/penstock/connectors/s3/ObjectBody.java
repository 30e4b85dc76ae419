package dev.penstock.connectors.s3;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bytes of an object, in one array for each write, so that growth copies nothing. */
final class ObjectBody extends OutputStream {
  private final List<byte[]> blocks = new ArrayList<>();
  private final MessageDigest digest;
  private long sizeBytes;
  private @Nullable String md5;

  ObjectBody() {
    try {
      digest = MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JVM lacks MD5, which Content-MD5 needs", e);
    }
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    if (length > 0) {
      blocks.add(Arrays.copyOfRange(source, offset, offset + length));
      digest.update(source, offset, length);
      sizeBytes += length;
    }
  }

  InputStream openStream() {
    return new SequenceInputStream(
        Collections.enumeration(blocks.stream().map(ByteArrayInputStream::new).toList()));
  }

  /** S3 needs a {@code Content-Length}. */
  BodyPublisher createPublisher() {
    return sizeBytes == 0
        ? BodyPublishers.noBody()
        : BodyPublishers.fromPublisher(BodyPublishers.ofByteArrays(blocks), sizeBytes);
  }

  /** Returns the value of {@code Content-MD5}. No write may follow. */
  synchronized String getMd5() {
    if (md5 == null) {
      md5 = Base64.getEncoder().encodeToString(digest.digest());
    }
    return md5;
  }
}
