package dev.penstock.cli.source;

import dev.penstock.core.format.Format;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.StrictGzipInputStream;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A file or standard input, decompressed if it is gzip, and its format. */
record RecordInput(InputStream stream, Format format) implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;

  static boolean isStandardInput(Path path) {
    return path.toString().equals("-");
  }

  /** Opens {@code path}. Without {@code formatName}, the extension or the first bytes decide. */
  static RecordInput open(Path path, @Nullable String formatName) throws IOException {
    Format configured = formatName == null ? null : Formats.getByName(formatName);
    if (!isStandardInput(path) && !Files.exists(path)) {
      throw new NoSuchFileException(path.toString());
    }
    // Unlike a channel's stream, a FileInputStream also reads named pipes.
    InputStream stream =
        new BufferedInputStream(
            isStandardInput(path) ? System.in : new FileInputStream(path.toFile()), BUFFER_BYTES);
    try {
      if (peekText(stream).startsWith("\u001f\u008b")) {
        stream =
            new BufferedInputStream(new StrictGzipInputStream(stream, BUFFER_BYTES), BUFFER_BYTES);
      }
      return new RecordInput(
          stream, configured == null ? selectFormat(path, peekText(stream)) : configured);
    } catch (IOException e) {
      stream.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }

  /** Returns the first bytes as Latin-1, waiting only for four that are not whitespace. */
  private static String peekText(InputStream stream) throws IOException {
    stream.mark(BUFFER_BYTES);
    StringBuilder text = new StringBuilder();
    for (int count = 0, next;
        count < BUFFER_BYTES && text.length() < 4 && (next = stream.read()) >= 0;
        count++) {
      if (" \t\r\n".indexOf(next) < 0) {
        text.append((char) next);
      }
    }
    stream.reset();
    return text.toString();
  }

  private static Format selectFormat(Path path, String prefix) {
    String name = path.toString().toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
    if (name.endsWith(".csv") || name.endsWith(".tsv")) {
      return Formats.CSV;
    } else if (name.endsWith(".lp") || name.endsWith(".influx")) {
      return Formats.getByName("influx");
    } else if (prefix.equals("Obj\u0001")) {
      return Formats.getByName("avro");
    } else if (prefix.startsWith("PB\u0001")) {
      return Formats.BINARY;
    }
    return name.matches(".*\\.(json|jsonl|ndjson)")
            || prefix.matches("(?s)(\u00ef\u00bb\u00bf)?[\\[{].*")
        ? Formats.JSON
        : Formats.CSV;
  }
}
