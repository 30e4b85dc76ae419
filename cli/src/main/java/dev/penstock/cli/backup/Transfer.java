package dev.penstock.cli.backup;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Throwables;
import dev.penstock.cli.api.ApiException;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.server.backup.ArchivePart;
import dev.penstock.server.backup.ArchiveReader;
import java.io.BufferedOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;

/**
 * Runs the transfer of an archive: reports its progress, and repeats it after a failure or a stall.
 */
final class Transfer {
  private static final int MAX_ATTEMPT_COUNT = 6;
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Above the timeout of a control call, which the server may be waiting for. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(150);

  /** One sync of a whole archive would stall the logs of a server on the same disk. */
  private static final int SYNC_BYTES = 2 << 20;

  private final Terminal terminal;
  private final String activity;
  private final AtomicLong byteCount = new AtomicLong();
  private volatile DoubleSupplier fraction = () -> 0;

  Transfer(Terminal terminal, String activity) {
    this.terminal = terminal;
    this.activity = activity;
  }

  private void setFraction(double value) {
    fraction = () -> value;
  }

  /** Opens a file whose read share is the progress. */
  InputStream openFile(Path file) throws IOException {
    long totalBytes = Files.size(file);
    fraction = () -> (double) byteCount.get() / totalBytes;
    return countBytes(Files.newInputStream(file), OutputStream.nullOutputStream());
  }

  /** Returns a stream that counts the bytes of {@code input}, and writes them to {@code copy}. */
  private InputStream countBytes(InputStream input, OutputStream copy) {
    return new FilterInputStream(input) {
      @Override
      public int read() throws IOException {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
      }

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = super.read(buffer, offset, length);
        if (count > 0) {
          copy.write(buffer, offset, count);
          byteCount.addAndGet(count);
        }
        return count;
      }
    };
  }

  /** Verifies the archive that {@code source} opens while it writes it to {@code file}. */
  ArchivePart.Manifest downloadArchive(Callable<InputStream> source, Path file) throws IOException {
    return runAttempts(() -> {
      try (OutputStream output =
              new BufferedOutputStream(
                  Files.newOutputStream(file, WRITE, TRUNCATE_EXISTING, DSYNC), SYNC_BYTES);
          InputStream body = source.call()) {
        return ArchiveReader.verifyArchive(countBytes(body, output), this::setFraction);
      }
    });
  }

  /** Returns the result of the first attempt that succeeds. Refusals are final. */
  <T> T runAttempts(Callable<T> attempt) throws IOException {
    try {
      for (int number = 1; ; number++) {
        try {
          return runAttempt(attempt);
        } catch (IOException e) {
          if (number == MAX_ATTEMPT_COUNT
              || e instanceof FileSystemException
              || (e instanceof ApiException refusal
                  && refusal.getStatus() != 429
                  && refusal.getStatus() != 503)) {
            throw e;
          }
          terminal.printError(
              Objects.requireNonNullElse(e.getMessage(), e.toString()) + ". Starting again.");
          Thread.sleep(RETRY_DELAY.multipliedBy(1L << (number - 1)));
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(activity + " was interrupted");
    }
  }

  private <T> T runAttempt(Callable<T> attempt) throws IOException, InterruptedException {
    byteCount.set(0);
    setFraction(0);
    FutureTask<T> task = new FutureTask<>(attempt);
    Thread thread = Thread.ofVirtual().name("transfer").start(task);
    try {
      long reportedCount = 0;
      long progressNanos = System.nanoTime();
      while (!thread.join(REPORT_INTERVAL)) {
        if (byteCount.get() != reportedCount) {
          reportedCount = byteCount.get();
          progressNanos = System.nanoTime();
        } else if (System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
          throw new IOException(
              activity + " made no progress for " + STALL_TIMEOUT.toSeconds() + " s");
        }
        terminal.printError(
            "%s: %d%%, %d MiB"
                .formatted(activity, (int) (100 * fraction.getAsDouble()), reportedCount >> 20));
      }
      return task.get();
    } catch (ExecutionException e) {
      Throwables.throwIfInstanceOf(Objects.requireNonNull(e.getCause()), IOException.class);
      throw new IllegalStateException(e.getCause());
    } finally {
      thread.interrupt();
      thread.join();
    }
  }
}
