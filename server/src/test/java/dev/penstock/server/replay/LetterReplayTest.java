package dev.penstock.server.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RecordFailure;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LetterReplayTest {
  @Test
  void decodesLargeMessagesOfAWideSchemaOneAtATime() {
    String data = "{\"location\":\"t\",\"base64\":\"" + "A".repeat(90_000) + "\"}";
    List<RecordFailure> letters = Collections.nCopies(10, new RecordFailure("1-0", 1, "", data));
    assertThat(LetterPages.splitLetters(letters, 600)).hasSize(10);
    assertThat(LetterPages.splitLetters(letters, 2)).containsExactly(letters);
  }

  @Test
  void distinguishesALossReportFromARecord() {
    assertThat(LetterReplay.describesMessage("{\"location\":\"in/0@7\"}")).isTrue();
    assertThat(LetterReplay.describesMessage("{\"location\":\"north\",\"kwh\":null}")).isFalse();
  }
}
