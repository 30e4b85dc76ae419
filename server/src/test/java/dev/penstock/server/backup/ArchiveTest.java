package dev.penstock.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.log.LogCut;
import dev.penstock.log.storage.OffsetRanges;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ArchiveTest {
  private static final ArchivePart MANIFEST =
      new ArchivePart.Manifest(
          "0.2.0",
          1,
          7,
          List.of(new LogCut(1024, 1, 10, 12, OffsetRanges.EMPTY)),
          new byte[] {1},
          "cluster");
  private static final ArchivePart TABLE = new ArchivePart.Table(new byte[] {2, 3});
  private static final ArchivePart ENTRIES =
      new ArchivePart.Entries(1024, 10, List.of(new byte[0], new byte[] {4}));
  private static final ArchivePart END = new ArchivePart.End();

  @Test
  void readsThePartsThatWereWritten() throws IOException {
    ArchiveReader reader =
        new ArchiveReader(new ByteArrayInputStream(writeArchive(MANIFEST, TABLE, ENTRIES, END)));
    assertThat(
            Arrays.asList(
                reader.getManifest(), reader.readPart(), reader.readPart(), reader.readPart()))
        .usingRecursiveComparison()
        .isEqualTo(Arrays.asList(MANIFEST, TABLE, ENTRIES, null));
  }

  @Test
  void refusesEveryTruncationAndEveryFlippedBit() throws IOException {
    byte[] archive = writeArchive(MANIFEST, TABLE, ENTRIES, END);
    for (int index = 0; index < archive.length; index++) {
      assertRefused(Arrays.copyOf(archive, index), "truncated after " + index + " bytes");
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] damaged = archive.clone();
        damaged[index] ^= (byte) (1 << bit);
        assertRefused(
            damaged,
            index < 4 ? "not a Penstock backup" : index < 8 ? "formatVersion" : "The archive is");
      }
    }
    assertRefused(Arrays.copyOf(archive, archive.length + 1), "further bytes follow");
  }

  @Test
  void refusesMissingEntriesAndAFailedBackup() throws IOException {
    assertRefused(writeArchive(MANIFEST, END), "before the end of logId=1024");
    assertRefused(writeArchive(MANIFEST, ENTRIES, ENTRIES, END), "does not continue at offset=10");
    assertRefused(
        writeArchive(MANIFEST, new ArchivePart.Failure("Server d1 failed")), "Server d1 failed");
  }

  private static byte[] writeArchive(ArchivePart... parts) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    ArchiveWriter writer = new ArchiveWriter(bytes);
    for (ArchivePart part : parts) {
      writer.writePart(part);
    }
    return bytes.toByteArray();
  }

  private static void assertRefused(byte[] archive, String message) {
    assertThatThrownBy(
            () -> ArchiveReader.verifyArchive(new ByteArrayInputStream(archive), _ -> {}))
        .isInstanceOf(InvalidArchiveException.class)
        .hasMessageContaining(message);
  }
}
