package dev.penstock.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.entry.StateUpdate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PositionMergeTest {
  @ParameterizedTest
  @CsvSource({
    "100, 0, 50, 1", // The broker has truncated its log between the two positions.
    "50, 1, 100, 1",
    "50, 1, 100, -1",
    "50, -1, 100, 1",
    "-1, -1, 0, 0"
  })
  void keepsTheLaterOffsetWithItsOwnEpoch(
      long earlierOffset, long earlierEpoch, long laterOffset, long laterEpoch) {
    var expected = createState(laterOffset, laterEpoch).copyPositions();
    SourceState earlier = createState(earlierOffset, earlierEpoch);
    SourceState later = createState(laterOffset, laterEpoch);

    mergePositions(earlier, createState(laterOffset, laterEpoch));
    mergePositions(later, createState(earlierOffset, earlierEpoch));

    assertThat(earlier.copyPositions()).isEqualTo(expected);
    assertThat(later.copyPositions()).isEqualTo(expected);
  }

  private static void mergePositions(SourceState successor, SourceState removed) {
    successor
        .createMerge(removed.copyPositions(), new long[0], new long[0])
        .forEach(update -> successor.putPosition((StateUpdate.SourcePosition) update));
  }

  private static SourceState createState(long offset, long epoch) {
    SourceState state = new SourceState();
    state.putPosition(new StateUpdate.SourcePosition("kafka/in/id/0", offset));
    state.putPosition(new StateUpdate.SourcePosition("kafka-epoch/kafka/in/id/0", epoch));
    return state;
  }
}
