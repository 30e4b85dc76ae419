package dev.penstock.engine.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.state.LogState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LetterFilterTest {
  private static final long WRITER_ID = 1024;
  private static final long PARTITION_ID = 2048;

  private final LogState state = new LogState();

  @Test
  void storesEachLetterOnceWhenARepetitionDividesAndOrdersTheEntryDifferently() {
    assertThat(storeLetters(7, false, 1, 2)).containsExactly(1, 2);
    assertThat(storeLetters(7, false, 4)).containsExactly(4);

    assertThat(storeLetters(7, false, 4, 3, 1)).containsExactly(3);
    assertThat(storeLetters(7, true, 2, 5)).containsExactly(5);
    assertThat(storeLetters(7, true, 1, 2, 3, 4, 5)).isEmpty();
  }

  @Test
  void completesAnEntryWhoseLastPartHasNoFailureAtTheNextEntry() {
    storeLetters(7, false, 1);
    storeLetters(8, false, 2);

    assertThat(storeLetters(7, true, 1)).isEmpty();
    assertThat(storeLetters(8, true, 2, 3)).containsExactly(3);
  }

  @Test
  void continuesAfterTheLettersThatThePreviousReleaseCounted() {
    state.apply(new StateUpdate.WriterProgress(WRITER_ID, PARTITION_ID, 7, 3, new long[0]));

    assertThat(storeLetters(7, false, 1, 2)).isEmpty();
    assertThat(storeLetters(7, false, 3, 4)).containsExactly(4);
    assertThat(storeLetters(7, true, 1, 2, 3, 4, 5)).containsExactly(5);
  }

  /** Returns the numbers of the letters that are new. */
  private List<Integer> storeLetters(long position, boolean isLast, int... numbers) {
    List<RecordFailure> letters =
        IntStream.of(numbers)
            .mapToObj(number -> new RecordFailure(Integer.toString(number), 1, "error", "{}"))
            .toList();
    List<StateUpdate> updates = new ArrayList<>();
    List<RecordFailure> stored =
        new LetterFilter(state.getDeadLetters(), WRITER_ID)
            .selectNewLetters(
                new LogRequest.LetterGroup(PARTITION_ID, position, letters, isLast), updates);
    updates.forEach(state::apply);
    return stored.stream().map(letter -> Integer.parseInt(letter.id())).toList();
  }
}
