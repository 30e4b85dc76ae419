package dev.penstock.cli.sink;

import dev.penstock.cli.terminal.Terminal;
import dev.penstock.client.protocol.Codecs;
import dev.penstock.core.data.Records;
import dev.penstock.core.format.BinaryFormat;
import dev.penstock.core.format.OutputBuffer;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Prints or stores bodies as lines of text, in order, on its own thread. */
final class RecordWriter implements AutoCloseable {
  private final @Nullable FileOutputStream file;
  private final PrintWriter out;
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final BlockingQueue<IOException> failure = new ArrayBlockingQueue<>(1);
  private String lastCsvHeader = "";

  RecordWriter(@Nullable Path path, PrintWriter out) throws IOException {
    this.file = path == null ? null : new FileOutputStream(path.toFile(), true);
    this.out = out;
    if (path != null && hasUnterminatedLine(path)) {
      // A write that failed was not acknowledged, so its records are delivered again.
      writeText("\n");
    }
  }

  private static boolean hasUnterminatedLine(Path path) throws IOException {
    if (!Files.isRegularFile(path) || Files.size(path) == 0) {
      return false;
    }
    try (RandomAccessFile input = new RandomAccessFile(path.toFile(), "r")) {
      input.seek(input.length() - 1);
      return input.read() != '\n';
    }
  }

  /** Completes when the body has been printed, or is on disk. */
  CompletableFuture<Void> writeBody(String format, byte[] body) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            writeText(convertBody(format, body));
          } catch (IOException e) {
            failure.offer(e);
            throw new UncheckedIOException(e);
          }
        },
        thread);
  }

  /** Blocks until a write fails, and returns the cause. */
  IOException waitForFailure() throws InterruptedException {
    return failure.take();
  }

  @Override
  public void close() throws IOException {
    thread.close();
    if (file != null) {
      file.close();
    }
  }

  private void writeText(String text) throws IOException {
    if (file != null) {
      long sizeBytes = file.getChannel().size();
      try {
        file.write(text.getBytes(StandardCharsets.UTF_8));
      } catch (IOException e) {
        file.getChannel().truncate(sizeBytes);
        throw e;
      }
      file.getChannel().force(false);
      return;
    }
    text.lines().forEach(line -> out.append(Terminal.escapeText(line)).append('\n'));
    if (out.checkError() || System.out.checkError()) {
      throw new IOException("Standard output is closed");
    }
  }

  private String convertBody(String format, byte[] body) {
    return switch (format) {
      case "binary" -> convertBinary(body);
      case "avro" -> throw new IllegalArgumentException("penstock sink cannot show format=avro");
      case "csv" -> removeRepeatedHeader(new String(body, StandardCharsets.UTF_8));
      default -> new String(body, StandardCharsets.UTF_8);
    };
  }

  private String removeRepeatedHeader(String csv) {
    String header = csv.substring(0, csv.indexOf('\n') + 1);
    boolean repeated = header.equals(lastCsvHeader);
    lastCsvHeader = header;
    return repeated ? csv.substring(header.length()) : csv;
  }

  private static String convertBinary(byte[] body) {
    OutputBuffer output = new OutputBuffer();
    for (Records records : BinaryFormat.decodeSinkBody(body, 0, body.length)) {
      Codecs.getEncoder("json", records.batch().schema()).encodeBody(List.of(records), output);
    }
    return output.toString();
  }
}
