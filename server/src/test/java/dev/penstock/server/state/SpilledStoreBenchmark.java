package dev.penstock.server.state;

import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.FieldType;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.KeyIndex;
import dev.penstock.operator.state.PagedStateStore;
import dev.penstock.operator.state.Spill;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.TableLookup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/**
 * Times a primary's and a standby's store without the engine. Takes {@code DIRECTORY KEY_COUNT
 * HEAP_MIB}, and gives each store the memory that it would have with that heap.
 */
final class SpilledStoreBenchmark {
  private static final int BATCH_SIZE = 1000;
  private static final int CHECKPOINT_STEP_BYTES = 128 << 10;

  private static final class Replica {
    final PagedStateStore store = new PagedStateStore(true);
    final FileStateDisk disk;
    final long maxBytes;
    CompletableFuture<Void> write = CompletableFuture.completedFuture(null);
    long busyNanos;

    Replica(Path directory, long heapBytes) throws IOException {
      disk = new FileStateDisk(directory, heapBytes / 4);
      maxBytes = heapBytes / 2;
    }

    /** Runs {@code work}, and then spills as a server does that has only this replica. */
    void runTimed(Runnable work) {
      long startNanos = System.nanoTime();
      work.run();
      if (store.getMemoryBytes() > maxBytes / 8 * 9) {
        write.join();
      }
      boolean isShort = store.getMemoryBytes() > maxBytes / 8 * 7 && !store.releaseCache();
      Spill spill =
          write.isDone() && (isShort || store.isSpilled())
              ? store.startSpill(
                  disk, () -> {}, isShort ? 0 : Math.max(maxBytes / 8, store.getMemoryBytes() / 4))
              : null;
      if (spill != null) {
        write = write.thenRunAsync(() -> writeSpill(spill));
      }
      busyNanos += System.nanoTime() - startNanos;
    }
  }

  private final Replica primary;
  private final Replica standby;
  private long total;

  private SpilledStoreBenchmark(Path directory, long heapBytes) throws IOException {
    primary = new Replica(directory.resolve("primary"), heapBytes);
    standby = new Replica(directory.resolve("standby"), heapBytes);
  }

  static void main(String[] arguments) throws IOException {
    long keyCount = Long.parseLong(arguments[1]);
    var benchmark =
        new SpilledStoreBenchmark(Path.of(arguments[0]), Long.parseLong(arguments[2]) << 20);
    SplittableRandom random = new SplittableRandom(1);
    benchmark.updateKeys("newKeys", keyCount, index -> index);
    for (int round = 0; round < 2; round++) {
      // The logarithm of the rank is uniform, which is a Zipf exponent of 1.
      benchmark.updateKeys(
          "skewedKeys",
          keyCount / 4,
          _ -> (long) Math.pow((double) keyCount, random.nextDouble()) - 1);
    }
    benchmark.copyCheckpoint(keyCount);
  }

  private void updateKeys(String phase, long rowCount, LongUnaryOperator keyOfRow) {
    ByteWriter value = new ByteWriter(Long.BYTES);
    for (long first = 0; first < rowCount; first += BATCH_SIZE) {
      ColumnBuilder column = new ColumnBuilder(FieldType.STRING, BATCH_SIZE);
      for (long row = first; row < first + BATCH_SIZE; row++) {
        column.appendValue("meter-" + keyOfRow.applyAsLong(row));
      }
      long timeNanos = total;
      primary.runTimed(() -> {
        KeyIndex keys = new KeyIndex(column.build(), BATCH_SIZE);
        StateTable table = primary.store.openTable("total");
        TableLookup lookup = new TableLookup(table, keys);
        for (int group = 0; group < keys.getGroupCount(); group++) {
          int address = lookup.getAddress(group);
          value.clear();
          value.writeLong(
              address == StateTable.ABSENT
                  ? 1
                  : new ByteReader(table.readValue(address), 0).readLong() + 1);
          lookup.putEntry(group, timeNanos, value);
        }
        total += keys.getGroupCount();
      });
      standby.runTimed(() -> standby.store.applyDelta(primary.store.drainDelta()));
    }
    printPhase(phase, rowCount);
  }

  private void copyCheckpoint(long keyCount) {
    StateStore.CheckpointPass pass = primary.store.startCheckpoint(false);
    byte[][] step = {{}};
    while (step[0] != null) {
      standby.runTimed(() -> standby.store.applyDelta(step[0]));
      primary.runTimed(() -> step[0] = pass.readNext(CHECKPOINT_STEP_BYTES));
    }
    printPhase("checkpoint", keyCount);
  }

  private void printPhase(String phase, long rowCount) {
    System.out.printf(
        "phase=%s primaryNanosPerRow=%d standbyNanosPerRow=%d keyCounts=%d,%d memoryMiB=%d diskMiB=%d%n",
        phase,
        primary.busyNanos / rowCount,
        standby.busyNanos / rowCount,
        primary.store.getKeyCount(),
        standby.store.getKeyCount(),
        primary.store.getMemoryBytes() >> 20,
        primary.disk.getSizeBytes() >> 20);
    primary.busyNanos = 0;
    standby.busyNanos = 0;
  }

  private static void writeSpill(Spill spill) {
    try {
      spill.writeEntries();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
