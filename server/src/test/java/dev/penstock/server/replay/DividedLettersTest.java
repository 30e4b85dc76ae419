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
    assertThat(joinLetters(0, 5))
        .containsExactly("1-0 {\"a\":1,\"b\":1}", "2-0 {\"c\":1,\"d\":1}", "3-0 {}");
    assertThat(incompleteIds).isEmpty();
  }

  @Test
  void reportsRecordsWithAPurgedOrUnwrittenPart() {
    assertThat(joinLetters(1, 4)).containsExactly("3-0 {}");
    assertThat(incompleteIds).containsExactly("2-0", "1-0");
  }

  /** Replays a log that stores the letters {@code [start, end)}, one on each page. */
  private List<String> joinLetters(int start, int end) {
    LongFunction<DeadLetterPage> pages =
        offset -> {
          int index = (int) Math.max(start, offset);
          return index < end
              ? new DeadLetterPage(List.of(LETTERS.get(index)), index + 1)
              : new DeadLetterPage(List.of(), offset);
        };
    List<String> joined = new ArrayList<>();
    for (int offset = start; offset < end; offset++) {
      new DividedLetters(pages, offset, pages.apply(offset))
          .joinLetters(letter -> incompleteIds.add(letter.id()))
          .forEach(letter -> joined.add(letter.id() + " " + letter.dataJson()));
    }
    return joined;
  }

  private static RecordFailure createPart(String id, int index, String field) {
    return new RecordFailure(id, 1, "", "")
        .withData("{\"" + field + "\":1}", new RecordFailure.Part(index, 2));
  }
}
