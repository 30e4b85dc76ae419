package dev.penstock.runtime.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InodeCountsTest {
  @Test
  void readsTheTotalThatStatReports(@TempDir Path directory) throws IOException {
    Process stat = new ProcessBuilder("stat", "-f", "-c", "%c", directory.toString()).start();
    String output = new String(stat.getInputStream().readAllBytes(), UTF_8).strip();
    InodeCounts counts = InodeCounts.readCounts(directory);
    assertThat(counts.totalCount()).isEqualTo(Long.parseLong(output));
    assertThat(counts.freeCount()).isBetween(0L, counts.totalCount());
  }

  @Test
  void keepsAReserveUnlessTheNumberIsUnlimited() {
    assertThat(new InodeCounts(32_768, 4000).isExhausted()).isTrue();
    assertThat(new InodeCounts(32_768, 5000).isExhausted()).isFalse();
    assertThat(new InodeCounts(0, 0).isExhausted()).isFalse();
  }
}
