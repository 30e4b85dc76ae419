package dev.penstock.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.log.storage.Resharding;
import dev.penstock.simulation.SimulatedDisk;
import dev.penstock.simulation.SimulatedServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log whose only replica has a corrupt segment, which holds its latest entries. */
final class SingleReplicaTest {
  private static final long LOG_ID = 1;
  private static final int ENTRY_COUNT = 10;
  private static final String MARK_FILE_NAME = "sync-marks";

  private final LogCluster cluster = new LogCluster(1, LogConfig.createSmall(), List.of("a"));
  private final SimulatedServer machine = cluster.getMachine("a");
  private final SimulatedDisk disk = machine.getDisk();
  private String segmentName;

  @BeforeEach
  void commitEntriesToTwoSegments() throws IOException {
    cluster.createLog(LOG_ID, List.of("a"));
    cluster.commitEntries(LOG_ID, 1, 100);
    machine.restart();
    cluster.commitEntries(LOG_ID, ENTRY_COUNT, 100);
    machine.kill();
    long maxSequence = -1;
    for (String name : disk.listFiles()) {
      ByteBuffer header = ByteBuffer.allocate(16);
      disk.openFile(name).read(0, header);
      if (name.startsWith("wal-") && header.getLong(8) > maxSequence) {
        maxSequence = header.getLong(8);
        segmentName = name;
      }
    }
  }

  /** The positions are in each field of the header, and in the size of the first record. */
  @ParameterizedTest
  @ValueSource(ints = {0, 7, 8, 15, 20, 27, 32, 35})
  void keepsAllEntriesDespiteACorruptByte(int position) {
    disk.flipBit(segmentName, position);
    machine.start();

    cluster.commitEntries(LOG_ID, 1, 100);
    assertThat(cluster.getServer("a").serving.get(LOG_ID).getCommitOffset())
        .isGreaterThan(ENTRY_COUNT + 1);
    assertThat(cluster.findUnreadableOffsets(LOG_ID, "a")).isEqualTo(OffsetRanges.EMPTY);
  }

  @Test
  void waitsUntilAnUnreadableSegmentIsDeleted() throws IOException {
    byte[] garbage = new byte[512];
    Arrays.fill(garbage, (byte) 0x55);
    disk.openFile(segmentName).write(0, ByteBuffer.wrap(garbage));

    assertWaitsUntilFileIsDeleted(segmentName);
  }

  @Test
  void waitsAfterAZeroedHeader() throws IOException {
    disk.openFile(segmentName).write(0, ByteBuffer.allocate(512));

    assertWaitsUntilFileIsDeleted(MARK_FILE_NAME);
  }

  @Test
  void waitsAfterTheDeletionOfASegment() {
    disk.deleteFile(segmentName);

    assertWaitsUntilFileIsDeleted(MARK_FILE_NAME);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsAfterACorruptLastRecord(boolean rewritesForShards) throws IOException {
    ByteBuffer content = ByteBuffer.allocate((int) disk.openFile(segmentName).getSize());
    disk.openFile(segmentName).read(0, content);
    int position = content.capacity() - 1;
    while (content.get(position) == 0) {
      position--;
    }
    disk.flipBit(segmentName, position);
    if (rewritesForShards) {
      for (int shardCount : new int[] {3, 1}) {
        assertThat(Resharding.convertDirectory(disk, shardCount, new SplittableRandom(shardCount)))
            .isEqualTo(shardCount);
      }
    }

    assertWaitsUntilFileIsDeleted(MARK_FILE_NAME);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7, 8, 11, 27, 35})
  void servesDespiteCorruptMarks(int position) {
    disk.flipBit(MARK_FILE_NAME, position);
    machine.start();

    cluster.waitUntil(() -> cluster.isServing(LOG_ID));
  }

  @Test
  void servesAfterAPowerLossDuringAnyWrite() {
    for (int startCount = 0; startCount < 40; startCount++) {
      machine.start();
      cluster.commitEntries(LOG_ID, 1, 100);
      cluster.getServer("a").appendEntry(LOG_ID, 2000);
      machine.cutPowerDuringDiskWrite();
      cluster.simulation.runFor(Duration.ofMillis(50));
    }
  }

  private void assertWaitsUntilFileIsDeleted(String name) {
    for (int startCount = 0; startCount < 2; startCount++) {
      machine.start();
      cluster.simulation.runFor(Duration.ofSeconds(10));
      assertThat(cluster.getServer("a").statuses.get(LOG_ID).waitingFor()).containsExactly("a");
      machine.kill();
    }

    disk.deleteFile(name);
    cluster.checker.forgetLog(LOG_ID);
    machine.start();
    cluster.waitUntil(() -> cluster.isServing(LOG_ID));
  }
}
