package dev.penstock.engine.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.entry.Mark;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryPageTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 32})
  void endsAtTheLastCommittedPositionAfterADeclaredLoss(long skippedEntryCount) {
    Mark head = new Mark(Mark.getPosition(skippedEntryCount + 9), 10, 0, 0, 0, 0);
    assertThat(new Inspector.EntryPage(0, head, 8, 0, List.of(), null).getEndPosition())
        .isEqualTo(Mark.getPosition(skippedEntryCount + 7));
  }
}
