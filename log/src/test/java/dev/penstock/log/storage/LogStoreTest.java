package dev.penstock.log.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.log.LogConfig;
import dev.penstock.runtime.Disk;
import dev.penstock.simulation.SimulatedDisk;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery from corrupt, recycled and unknown files. */
class LogStoreTest implements LogStore.Listener {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedServer server = simulation.addServer("a", _ -> {});
  private final SimulatedDisk disk = server.getDisk();
  private final List<byte[]> expected = new ArrayList<>();

  @Override
  public void onCorruption(long logId) {}

  @Override
  public void onSpaceChanged() {}

  @Test
  void neverReturnsWrongBytesFromCorruptFiles() throws IOException {
    appendEntries(restartStore(), 150);
    SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
    int unreadableCount = 0;
    for (int round = 0; round < 300; round++) {
      server.kill();
      disk.restoreSnapshot(snapshot);
      for (int count = simulation.getRandom().nextInt(1, 4); count > 0; count--) {
        corruptRandomFile();
      }
      for (StoredLog log : restartStore().getLogs()) {
        assertThat(log.getEndOffset()).isLessThanOrEqualTo(expected.size());
        unreadableCount += countUnreadable(log);
      }
    }
    assertThat(unreadableCount).isPositive();
  }

  @Test
  void ignoresTheOldRecordsOfARecycledSegment() throws IOException {
    LogStore store = restartStore();
    appendEntries(store, 300);
    StoredLog log = store.getLogs().getFirst();
    log.truncateFrom(299);
    store.flush();
    simulation.runFor(TIMEOUT);
    StoredLog recovered = restartStore().getLogs().getFirst();
    assertThat(recovered.getEndOffset()).isEqualTo(299);
    assertThat(countUnreadable(recovered)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log-", "wal-"})
  void keepsTheEntriesOfAnOnlyReplicaWhileReadsFail(String namePrefix) throws IOException {
    LogStore store = restartStore();
    StoredLog quiet = store.createLog(1);
    appendBesideABusyLog(store, quiet, true, 300);

    disk.setReadErrors(name -> name.startsWith(namePrefix));
    appendBesideABusyLog(store, quiet, true, 300);
    disk.setReadErrors(_ -> false);
    simulation.runFor(TIMEOUT);

    StoredLog recovered =
        restartStore().getLogs().stream()
            .filter(log -> log.getLogId() == 1)
            .findAny()
            .orElseThrow();
    assertThat(recovered.getEndOffset()).isEqualTo(expected.size());
    assertThat(countUnreadable(recovered)).isZero();
  }

  @Test
  void repeatsAWriteWhoseDirectoryCannotBeOpened() throws IOException {
    LogStore store = restartStore();
    disk.failNextDirectoryOpens(20);

    appendEntries(store, 300);
    simulation.runFor(TIMEOUT);

    StoredLog recovered = restartStore().getLogs().getFirst();
    assertThat(recovered.getEndOffset()).isEqualTo(300);
    assertThat(countUnreadable(recovered)).isZero();
  }

  @Test
  void reclaimsAnUnreadableSegmentOfReplicatedLogs() throws IOException {
    LogStore store = restartStore();
    disk.setReadErrors(name -> name.startsWith("wal-"));

    appendBesideABusyLog(store, store.createLog(1), false, 300);
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(store.wal.findReclaimable()).isNull();
    assertThat(disk.listFiles()).anyMatch(name -> name.startsWith("log-1-"));
  }

  @Test
  void noticesFreedDiskSpaceWithoutAWrite() throws IOException {
    long capacityBytes = 1 << 20;
    disk.setCapacityBytes(capacityBytes);
    LogStore store = restartStore();
    appendEntries(store, 1);
    StoredLog log = store.getLogs().getFirst();
    assertThat(log.getSpace().isOutOfSpace()).isFalse();
    assertThat(log.getSpace().getDiskCapacityBytes()).isLessThan(capacityBytes);

    disk.setCapacityBytes(64 * capacityBytes);
    simulation.runFor(TIMEOUT);

    assertThat(log.getSpace().getDiskCapacityBytes()).isGreaterThan(capacityBytes);
  }

  @Test
  void coversTheSegmentSequenceWithTheChecksum() {
    DiskRecord record = new DiskRecord(DiskRecord.ENTRY, 1, 1, 0, 0, new byte[0]);
    ByteBuffer encoded = ByteBuffer.wrap(record.encodeHeader(DiskRecord.createSeed(1, 9)));
    assertThat(DiskRecord.decode(encoded, 0, DiskRecord.createSeed(1, 9), true)).isNotNull();
    assertThat(DiskRecord.decode(encoded, 0, DiskRecord.createSeed(2, 9), true)).isNull();
  }

  @Test
  void refusesAnUnknownSegmentVersion() throws IOException {
    byte[] header = new Segment(new SegmentFile(disk, "wal-1", 0, null), 1, 1).encodeHeader();
    ByteBuffer.wrap(header).putInt(4, 2);
    CRC32C checksum = new CRC32C();
    checksum.update(header, 0, 24);
    disk.openFile("wal-1").write(0, ByteBuffer.wrap(header).putInt(24, (int) checksum.getValue()));
    assertThatThrownBy(this::restartStore).hasMessageContaining("file=wal-1, version=2");
    assertThat(disk.listFiles()).containsExactly("wal-1");
  }

  @Test
  void refusesAnUnknownSpillFileVersion() {
    disk.openFile("log-1-1-0-5-0-1-1.v3");
    assertThatThrownBy(this::restartStore).hasMessageContaining("Unsupported log format");
  }

  private LogStore restartStore() throws IOException {
    server.restart();
    LogStore store =
        new LogStore(server.getProcess(), disk, LogConfig.createSmall().storage(), this);
    store.startReclamation();
    return store;
  }

  private void appendEntries(LogStore store, int entryCount) {
    StoredLog log = store.createLog(1);
    log.sealGeneration(9);
    for (int offset = 0; offset < entryCount; offset++) {
      byte[] payload = new byte[1000];
      simulation.getRandom().nextBytes(payload);
      expected.add(payload);
      log.advanceCommit(offset);
      log.appendEntry(1 + offset / 70, payload);
      store.flush();
      simulation.runFor(Duration.ofMillis(20));
    }
  }

  private void appendBesideABusyLog(
      LogStore store, StoredLog quiet, boolean isOnlyReplica, int busyEntryCount) {
    StoredLog busy = store.createLog(2 + expected.size());
    List.of(quiet, busy).forEach(log -> log.sealGeneration(9));
    for (int index = 0; index < busyEntryCount; index++) {
      busy.advanceCommit(index);
      busy.appendEntry(9, new byte[1000]);
      if (index % 10 == 0) {
        expected.add(new byte[] {(byte) index});
        quiet.advanceCommit(quiet.getEndOffset());
        quiet.appendEntry(9, expected.getLast());
        if (isOnlyReplica) {
          quiet.markEnd();
        }
      }
      store.flush();
      simulation.runFor(Duration.ofMillis(20));
    }
  }

  private void corruptRandomFile() throws IOException {
    RandomGenerator random = simulation.getRandom();
    String name = disk.listFiles().get(random.nextInt(disk.listFiles().size()));
    Disk.File file = disk.openFile(name);
    long position = random.nextLong(random.nextBoolean() ? 100 : file.getSize() + 1);
    byte[] garbage = new byte[random.nextInt(1, 200)];
    random.nextBytes(garbage);
    switch (random.nextInt(4)) {
      case 0 -> disk.flipBit(name, position);
      case 1 -> file.write(position, ByteBuffer.wrap(garbage));
      case 2 -> file.truncate(position);
      default -> disk.deleteFile(name);
    }
  }

  private int countUnreadable(StoredLog log) {
    int unreadableCount = 0;
    for (int offset = 0; offset < log.getEndOffset(); ) {
      List<List<byte[]>> results = new ArrayList<>();
      log.getReader().readEntries(offset, log.getEndOffset(), 8192, results::add);
      simulation.runUntil(() -> !results.isEmpty(), TIMEOUT);
      if (results.getFirst().isEmpty()) {
        unreadableCount++;
        offset++;
      }
      for (byte[] payload : results.getFirst()) {
        assertThat(payload).isEqualTo(expected.get(offset++));
      }
    }
    return unreadableCount;
  }
}
