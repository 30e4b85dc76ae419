package dev.penstock.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LetterReplayTest {
  @Test
  void distinguishesALossReportFromARecord() {
    assertThat(LetterReplay.describesMessage("{\"location\":\"in/0@7\"}")).isTrue();
    assertThat(LetterReplay.describesMessage("{\"location\":\"north\",\"kwh\":null}")).isFalse();
  }
}
