package dev.penstock.server.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.penstock.operator.state.StateDisk;
import java.io.IOError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FileStateDiskTest {
  private static final int KEY_COUNT = 6000;
  private static final long MAX_RUN_BYTES = 16 << 10;

  /** In both indexes, with the lowest and the highest hash, and with three keys for each hash. */
  private static final List<byte[]> KEYS =
      IntStream.range(0, KEY_COUNT)
          .mapToObj(i ->
              ByteBuffer.allocate(9)
                  .put((byte) (i % 2))
                  .putInt(i < 6 ? -1 : (i / 6 - 1) * 0x9E37_79B9)
                  .putInt(i)
                  .array())
          .sorted(Arrays::compareUnsigned)
          .toList();

  private final NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
  private final Random random = new Random(1);
  private @TempDir Path directory;
  private FileStateDisk disk;
  private StateDisk.SortedFileMap map;

  @ParameterizedTest
  @CsvSource({
    "1, 0, 16384",
    "1, 1048576, 16384",
    "2, 4096, 2048",
    "3, 1048576, 1024",
    "4, 16384, 1048576"
  })
  void equalsASortedMapThroughMergesSplitsAndFailedWrites(
      long seed, long maxIndexBytes, long maxRunBytes) throws IOException {
    random.setSeed(seed);
    disk = new FileStateDisk(directory, maxIndexBytes, maxRunBytes);
    map = disk.createMap();
    for (int round = 0; round < 40; round++) {
      writeRandomEntries(round % 10 == 0 ? 0.8 : 0.1, round < 30 ? 0.2 : 0.9);
      if (random.nextInt(4) == 0) {
        failDeletion(KEYS.subList(0, random.nextInt(KEY_COUNT)));
      }
      assertEqualEntries();
      byte[] from = Arrays.copyOf(KEYS.get(random.nextInt(KEY_COUNT / 2)), 5);
      byte[] to = Arrays.copyOf(KEYS.get(random.nextInt(KEY_COUNT / 2, KEY_COUNT)), 5);
      assertThat(scanKeys(from, to)).containsExactlyElementsOf(expected.subMap(from, to).keySet());
    }
    assertMeasuredSize();
    assertThat(disk.getIndexBytes()).isLessThan(maxIndexBytes + 32L * listFiles().size());
    map.delete();
    waitUntilDeleted(disk, directory);
  }

  @Test
  void rewritesKeepTheFilesBoundedWhileAnotherThreadReads() throws IOException {
    createMap(1 << 20);
    writeValue(0);
    long initialBytes = disk.getSizeBytes();
    CompletableFuture<Void> writes =
        CompletableFuture.runAsync(() -> IntStream.range(1, 30).forEach(this::writeValue));
    while (!writes.isDone()) {
      assertThat(readValues(KEYS).stream().map(Longs::fromByteArray).distinct()).hasSize(1);
    }
    writes.join();
    assertThat(disk.getSizeBytes()).isLessThan(8 * initialBytes);
  }

  @Test
  void aFailedWriteLeavesNothingAndCanBeRepeated() throws IOException {
    createMap(1 << 20);
    writeRandomEntries(1, 0);
    failDeletion(KEYS);
    assertThat(disk.isWritable()).isFalse();
    assertMeasuredSize();
    assertEqualEntries();

    writeRandomEntries(0.5, 0.5);

    assertThat(disk.isWritable()).isTrue();
    assertEqualEntries();
    map.delete();
    waitUntilDeleted(disk, directory);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedFileFailsReadsInsteadOfHidingKeys(boolean isTruncated) throws IOException {
    createMap(1 << 20);
    writeValue(1);
    Files.write(
        listFiles().getFirst(),
        new byte[10],
        isTruncated ? StandardOpenOption.TRUNCATE_EXISTING : StandardOpenOption.WRITE);

    assertThatThrownBy(() -> readValues(KEYS)).isInstanceOf(IOError.class);
    assertThatThrownBy(() -> scanKeys(new byte[5], new byte[] {2, 0, 0, 0, 0}))
        .isInstanceOf(IOError.class);
  }

  @Test
  void aNewProcessDeletesTheFiles() throws IOException {
    createMap(1 << 20);
    writeValue(1);
    assertThat(directory).isNotEmptyDirectory();
    createMap(1 << 20);
    assertThat(directory).isEmptyDirectory();
  }

  static void waitUntilDeleted(FileStateDisk disk, Path directory) {
    for (int attempt = 0; attempt < 6000 && directory.toFile().list().length > 0; attempt++) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
    assertThat(directory).isEmptyDirectory();
    assertThat(disk.getSizeBytes()).isZero();
    assertThat(disk.getIndexBytes()).isZero();
  }

  private void createMap(long maxIndexBytes) throws IOException {
    disk = new FileStateDisk(directory, maxIndexBytes, MAX_RUN_BYTES);
    map = disk.createMap();
  }

  private void writeRandomEntries(double share, double deletedShare) throws IOException {
    map.writeEntries(output ->
        KEYS.stream()
            .filter(_ -> random.nextDouble() < share)
            .forEach(key -> {
              byte[] value = new byte[random.nextInt(8000) == 0 ? 300_000 : random.nextInt(30)];
              random.nextBytes(value);
              output.accept(
                  key,
                  expected.compute(
                      key, (_, _) -> random.nextDouble() < deletedShare ? null : value));
            }));
  }

  private void failDeletion(List<byte[]> keys) {
    assertThatThrownBy(() ->
            map.writeEntries(output -> {
              keys.forEach(key -> output.accept(key, null));
              throw new UncheckedIOException(new IOException("No space left on device"));
            }))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("No space");
  }

  private void writeValue(long value) {
    try {
      map.writeEntries(output -> KEYS.forEach(key -> output.accept(key, Longs.toByteArray(value))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void assertMeasuredSize() throws IOException {
    assertThat(listFiles().stream().mapToLong(file -> file.toFile().length())).doesNotContain(0L);
    assertThat(listFiles().stream().mapToLong(file -> file.toFile().length()).sum())
        .isEqualTo(disk.getSizeBytes());
  }

  private List<byte[]> readValues(List<byte[]> keys) {
    byte[][] values = new byte[keys.size()][];
    map.readValues(keys, (value, index) -> values[index] = value);
    return Arrays.asList(values);
  }

  private void assertEqualEntries() {
    for (List<byte[]> keys : List.of(KEYS, KEYS.reversed())) {
      assertThat(
              Arrays.deepEquals(
                  readValues(keys).toArray(), keys.stream().map(expected::get).toArray()))
          .isTrue();
    }
  }

  private List<byte[]> scanKeys(byte[] from, byte[] to) {
    List<byte[]> keys = new ArrayList<>();
    map.scanEntries(
        from, to, (key, value) -> Arrays.equals(value, expected.get(key)) && keys.add(key));
    return keys;
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
