package dev.penstock.server.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.penstock.operator.state.StateDisk;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RocksStateDiskTest {
  private static final int KEY_COUNT = 10_000;

  private @TempDir Path directory;
  private RocksStateDisk disk;
  private StateDisk.SortedFileMap map;

  @BeforeEach
  void createMap() throws IOException {
    disk = new RocksStateDisk(directory, 1 << 10);
    map = disk.createMap();
    writeEntries(1);
  }

  @Test
  void aFailedIngestionKeepsTheEntriesAndCanBeRepeated() throws IOException {
    assertThatThrownBy(() ->
            map.writeEntries(output -> {
              output.accept(Ints.toByteArray(0), Ints.toByteArray(2));
              assertThat(directory.resolve("1/spill").toFile().delete()).isTrue();
            }))
        .isInstanceOf(IOException.class);
    assertThat(disk.isWritable()).isFalse();
    assertThat(readValues()).containsOnly(1);

    map.writeEntries(output -> output.accept(Ints.toByteArray(0), Ints.toByteArray(2)));

    assertThat(disk.isWritable()).isTrue();
    assertThat(readValues()).startsWith(2, 1).containsOnlyOnce(2);
    map.delete();
    waitUntilDeleted(disk, directory);
  }

  @Test
  void aDamagedFileFailsReadsInsteadOfHidingKeys() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("1"))) {
      Path table = files.filter(file -> file.toString().endsWith(".sst")).findAny().orElseThrow();
      Files.write(table, new byte[100], StandardOpenOption.WRITE);
    }

    assertThatThrownBy(this::readValues).isInstanceOf(IOError.class);
    assertThatThrownBy(() -> map.readValues(List.of(Ints.toByteArray(0))))
        .isInstanceOf(IOError.class);
    assertThatThrownBy(() -> map.scanEntries(new byte[0], new byte[] {1}, (_, _) -> true))
        .isInstanceOf(IOError.class);
    map.delete();
    waitUntilDeleted(disk, directory);
  }

  @Test
  void measuresItsFilesAndANewProcessDeletesThem() throws IOException {
    assertThat(disk.measureSizeBytes()).isBetween(4L * KEY_COUNT, 40L * KEY_COUNT);

    assertThat(new RocksStateDisk(directory, 1 << 10).measureSizeBytes()).isZero();
    assertThat(directory).doesNotExist();
    map.delete();
  }

  /** Waits until {@code directory} has no database. */
  static void waitUntilDeleted(RocksStateDisk disk, Path directory) throws IOException {
    for (int attempt = 0; attempt < 6000 && hasDatabase(directory); attempt++) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
    assertThat(hasDatabase(directory)).isFalse();
    assertThat(disk.measureSizeBytes()).isZero();
  }

  private static boolean hasDatabase(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.anyMatch(Files::isDirectory);
    }
  }

  private void writeEntries(int value) throws IOException {
    map.writeEntries(output ->
        IntStream.range(0, KEY_COUNT)
            .forEach(key -> output.accept(Ints.toByteArray(key), Ints.toByteArray(value))));
  }

  private List<Integer> readValues() {
    return map
        .readValues(IntStream.range(0, KEY_COUNT).mapToObj(Ints::toByteArray).toList())
        .stream()
        .map(Ints::fromByteArray)
        .toList();
  }
}
