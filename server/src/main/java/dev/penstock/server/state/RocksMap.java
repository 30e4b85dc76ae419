package dev.penstock.server.state;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.penstock.operator.state.StateDisk;
import java.io.IOError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileWriter;

/**
 * One RocksDB database. A spill is sorted, so it is ingested as one file and passes neither a
 * write-ahead log nor a memtable.
 */
final class RocksMap implements StateDisk.SortedFileMap {
  /** A read probes each of these files, so a write waits while compactions reduce their number. */
  private static final int MAX_LEVEL_0_FILE_COUNT = 12;

  private static final Duration COMPACTION_POLL_INTERVAL = Duration.ofMillis(20);

  private interface DatabaseCall<T> {
    T call(RocksDB database) throws RocksDBException;
  }

  private final RocksStateDisk disk;
  private final Path path;

  /** Any call on a closed database crashes the process, so closing excludes them. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  /** Null before the first write. */
  private @Nullable RocksDB database;

  /** After most I/O errors, also of a compaction, RocksDB refuses writes until it is reopened. */
  private boolean mustOpen = true;

  RocksMap(RocksStateDisk disk, Path path) {
    this.disk = disk;
    this.path = path;
  }

  @Override
  public void writeEntries(Consumer<BiConsumer<byte[], byte @Nullable []>> writes)
      throws IOException {
    boolean hasFailed = true;
    Path file = path.resolve("spill");
    try {
      Files.createDirectories(path);
      Options options = disk.getOptions();
      boolean hasEntries = writeFile(options, file, writes);
      if (mustOpen) {
        openDatabase(options);
      }
      if (hasEntries) {
        mustOpen = true;
        ingestFile(file);
      }
      mustOpen = false;
      hasFailed = false;
    } catch (RocksDBException | UncheckedIOException e) {
      throw new IOException("Cannot write " + file + ": " + e.getMessage(), e);
    } finally {
      disk.recordWrite(this, hasFailed);
      Files.deleteIfExists(file);
    }
  }

  @Override
  public List<byte @Nullable []> readValues(List<byte[]> keys) {
    return readDatabase(source -> {
      // multiGetAsList returns null for a key whose read has failed, as if it were absent.
      List<byte @Nullable []> values = new ArrayList<>(keys.size());
      for (byte[] key : keys) {
        values.add(source.get(key));
      }
      return values;
    });
  }

  @Override
  public void scanEntries(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    var _ =
        readDatabase(source -> {
          try (Slice bound = new Slice(toKey);
              ReadOptions reading = new ReadOptions().setIterateUpperBound(bound);
              RocksIterator iterator = source.newIterator(reading)) {
            iterator.seek(fromKey);
            while (iterator.isValid() && visitor.test(iterator.key(), iterator.value())) {
              iterator.next();
            }
            iterator.status();
            return true;
          }
        });
  }

  @Override
  public void delete() {
    disk.deleteMap(this, path);
  }

  long measureSizeBytes() {
    return readProperty("rocksdb.live-sst-files-size");
  }

  void cancelCompactions() {
    runIfOpen(target -> {
      target.cancelAllBackgroundWork(false);
      return 0L;
    });
  }

  void closeDatabase() {
    lock.writeLock().lock();
    try {
      if (database != null) {
        database.close();
        database = null;
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void openDatabase(Options options) throws RocksDBException {
    lock.writeLock().lock();
    try {
      boolean wasOpen = database != null;
      closeDatabase();
      if (wasOpen && !Files.exists(path.resolve("CURRENT"))) {
        // RocksDB would create an empty database, in which every key seems new.
        throw new IOError(new IOException("Spilled state was deleted: path=" + path));
      }
      try {
        database = RocksDB.open(options, path.toString());
      } catch (RocksDBException e) {
        database = wasOpen ? openReadOnly(options) : null;
        throw e;
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  private RocksDB openReadOnly(Options options) {
    try {
      return RocksDB.openReadOnly(options, path.toString());
    } catch (RocksDBException e) {
      throw new IOError(e);
    }
  }

  /** Returns false if there are no {@code writes}, because RocksDB refuses an empty file. */
  private static boolean writeFile(
      Options options, Path file, Consumer<BiConsumer<byte[], byte @Nullable []>> writes)
      throws RocksDBException {
    try (EnvOptions environment = new EnvOptions().setBytesPerSync(options.bytesPerSync());
        SstFileWriter writer = new SstFileWriter(environment, options)) {
      writer.open(file.toString());
      boolean[] hasEntries = {false};
      writes.accept((key, value) -> {
        hasEntries[0] = true;
        appendWrite(writer, key, value);
      });
      if (hasEntries[0]) {
        writer.finish();
      }
      return hasEntries[0];
    }
  }

  private static void appendWrite(SstFileWriter writer, byte[] key, byte @Nullable [] value) {
    try {
      if (value == null) {
        writer.delete(key);
      } else {
        writer.put(key, value);
      }
    } catch (RocksDBException e) {
      throw new UncheckedIOException(new IOException(e));
    }
  }

  private void ingestFile(Path file) throws RocksDBException {
    while (readProperty("rocksdb.num-running-compactions") > 0
        && callDatabase(
                source -> Integer.parseInt(source.getProperty("rocksdb.num-files-at-level0")))
            >= MAX_LEVEL_0_FILE_COUNT) {
      Uninterruptibles.sleepUninterruptibly(COMPACTION_POLL_INTERVAL);
    }
    try (IngestExternalFileOptions ingestion = new IngestExternalFileOptions().setMoveFiles(true)) {
      var _ =
          callDatabase(target -> {
            target.ingestExternalFile(List.of(file.toString()), ingestion);
            return true;
          });
    }
  }

  private long readProperty(String name) {
    return runIfOpen(source -> source.getLongProperty(name));
  }

  /** Returns 0 if the database is not open. */
  private long runIfOpen(DatabaseCall<Long> call) {
    lock.readLock().lock();
    try {
      return database == null ? 0 : readDatabase(call);
    } finally {
      lock.readLock().unlock();
    }
  }

  private <T> T readDatabase(DatabaseCall<T> call) {
    try {
      return callDatabase(call);
    } catch (RocksDBException e) {
      throw new IOError(e);
    }
  }

  private <T> T callDatabase(DatabaseCall<T> call) throws RocksDBException {
    lock.readLock().lock();
    try {
      if (database == null) {
        throw new RocksDBException("The database is not open: path=" + path);
      }
      return call.call(database);
    } finally {
      lock.readLock().unlock();
    }
  }
}
