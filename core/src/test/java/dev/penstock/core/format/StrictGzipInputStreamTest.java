package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class StrictGzipInputStreamTest {
  @Test
  void readsEveryMemberAndRefusesTrailingBytesWhereverTheBufferEnds() throws IOException {
    Random random = new Random(1);
    for (int trial = 0; trial < 2000; trial++) {
      ByteArrayOutputStream expected = new ByteArrayOutputStream();
      ByteArrayOutputStream file = new ByteArrayOutputStream();
      for (int member = 0; member <= trial % 3; member++) {
        byte[] content = new byte[random.nextInt(3) * random.nextInt(50)];
        random.nextBytes(content);
        expected.write(content);
        try (GZIPOutputStream output = new GZIPOutputStream(file)) {
          output.write(content);
        }
      }
      int bufferBytes = random.nextInt(1, 200);
      assertThat(decompress(file.toByteArray(), bufferBytes)).isEqualTo(expected.toByteArray());

      int endOffset = file.size();
      // The start of a member's header, or text.
      file.write(
          trial % 2 == 0
              ? Arrays.copyOf(file.toByteArray(), random.nextInt(1, 10))
              : new byte[] {'m'});
      assertThatThrownBy(() -> decompress(file.toByteArray(), bufferBytes))
          .hasMessageStartingWith("trailing bytes at offset=" + endOffset + " ");
    }
  }

  private static byte[] decompress(byte[] data, int bufferBytes) throws IOException {
    try (InputStream input =
        new StrictGzipInputStream(new ByteArrayInputStream(data), bufferBytes)) {
      return input.readAllBytes();
    }
  }
}
