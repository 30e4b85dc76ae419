package dev.penstock.server.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.api.Inspector.DeadLetterPage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

final class DividedLettersTest {
  /** The letters of two writers alternate. */
  private static final List<RecordFailure> LETTERS =
      List.of(
          createPart("1-0", 0, "a"),
          createPart("2-0", 0, "c"),
          new RecordFailure("3-0", 1, "", "{}"),
          createPart("1-0", 1, "b"),
          createPart("2-0", 1, "d"));

  private final List<String> incompleteIds = new ArrayList<>();

  @Test
  void joinsEachRecordOnceAcrossPages() {
    assertThat(joinLetters(LETTERS, 0, 5))
        .containsExactly("1-0 {\"a\":1,\"b\":1}", "2-0 {\"c\":1,\"d\":1}", "3-0 {}");
    assertThat(incompleteIds).isEmpty();
  }

  @Test
  void reportsRecordsWithAPurgedOrUnwrittenPart() {
    assertThat(joinLetters(LETTERS, 1, 4)).containsExactly("3-0 {}");
    assertThat(incompleteIds).containsExactly("2-0", "1-0");
  }

  /** Release 0.4.0 has marked no part, and can have stored a whole letter twice. */
  @Test
  void joinsTheUnmarkedPartsOfAFormerRelease() {
    String large = "{\"c\":\"" + "x".repeat(1 << 20) + "\"}";
    List<RecordFailure> letters =
        List.of(
            new RecordFailure("1-0", 1, "", "{\"a\":1}"),
            new RecordFailure("2-0", 1, "", large, "key", 0),
            new RecordFailure("3-0", 1, "", "{\"e\":1}"),
            new RecordFailure("1-0", 1, "", "{\"b\":1}"),
            new RecordFailure("2-0", 1, "", "{\"d\":1}", "key", 0),
            new RecordFailure("3-0", 1, "", "{\"e\":1}"));

    assertThat(joinLetters(letters, 0, letters.size()))
        .map(letter -> letter.replace("x", ""))
        .containsExactly(
            "1-0 {\"a\":1,\"b\":1}", "2-0 {\"c\":\"\",\"d\":1}", "3-0 {\"e\":1}", "3-0 {\"e\":1}");
    assertThat(incompleteIds).isEmpty();
  }

  /** Replays a log that stores the letters {@code [start, end)}, one on each page. */
  private List<String> joinLetters(List<RecordFailure> letters, int start, int end) {
    LongFunction<DeadLetterPage> pages =
        offset -> {
          int index = (int) Math.max(start, offset);
          return index < end
              ? new DeadLetterPage(List.of(letters.get(index)), index + 1)
              : new DeadLetterPage(List.of(), offset);
        };
    List<String> joined = new ArrayList<>();
    for (long offset = start; offset < end; ) {
      DeadLetterPage page = UnmarkedParts.readPage(pages, offset);
      new DividedLetters(pages, offset, page)
          .joinLetters(letter -> incompleteIds.add(letter.id()))
          .forEach(letter -> joined.add(letter.id() + " " + letter.dataJson()));
      offset = page.nextOffset();
    }
    return joined;
  }

  private static RecordFailure createPart(String id, int index, String field) {
    return new RecordFailure(id, 1, "", "")
        .withData("{\"" + field + "\":1}", new RecordFailure.Part(index, 2));
  }
}
