package dev.penstock.testing.repair;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.api.Inspector.DeadLetterPage;
import dev.penstock.server.replay.UnmarkedParts;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The letters among which release 0.4.0 has divided a record. */
class UnmarkedLettersTest {
  @Test
  void findsAPartBehindAPageOfOtherLetters() {
    List<RecordFailure> letters =
        List.of(
            new RecordFailure("1-0", 1, "", "{\"a\":1}"),
            new RecordFailure("2-0", 1, "", "{\"a\":1,\"b\":1}"),
            new RecordFailure("1-0", 1, "", "{\"b\":1}"));

    DeadLetterPage page =
        UnmarkedParts.readPage(
            offset ->
                offset < letters.size()
                    ? new DeadLetterPage(List.of(letters.get((int) offset)), offset + 1)
                    : new DeadLetterPage(List.of(), offset),
            0);

    RecordFailure.Part part = page.records().getFirst().part();
    expectFailure("ops5-6", () -> assertThat(part).isEqualTo(new RecordFailure.Part(0, 2)));
  }
}
