package dev.penstock.control.state;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A {@link StoredSnapshot} in a backup. It is compressed, so that one message can hold it. */
public final class ArchivedSnapshot {
  private ArchivedSnapshot() {}

  public static byte[] compress(byte[] snapshot) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
      output.write(snapshot);
    }
    return bytes.toByteArray();
  }

  public static byte[] decompress(byte[] archived) {
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(archived))) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
