package dev.penstock.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StealMeterTest {
  @TempDir Path directory;

  @Test
  void dividesTheStolenTimeByTheDemandedTime() throws IOException {
    Path file = Files.writeString(directory.resolve("stat"), "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 1\n");
    StealMeter meter = new StealMeter(file);

    Files.writeString(file, "cpu  39 14 29 9 9 9 14 49 0 0\n");
    assertThat(meter.takeStolenShare()).isEqualTo(0.4);
    assertThat(meter.takeStolenShare()).isZero();
  }

  @Test
  void reportsLittleForTheWakeUpsOfAnIdleMachine() throws IOException {
    Path file = Files.writeString(directory.resolve("stat"), "cpu  0 0 0 0 0 0 0 0 0 0\n");
    StealMeter meter = new StealMeter(file);

    Files.writeString(file, "cpu  1 0 0 197 0 0 0 2 0 0\n");
    assertThat(meter.takeStolenShare()).isLessThan(0.1);
  }

  @Test
  void reportsNothingWithoutTheFile() {
    assertThat(new StealMeter(directory.resolve("absent")).takeStolenShare()).isZero();
  }
}
