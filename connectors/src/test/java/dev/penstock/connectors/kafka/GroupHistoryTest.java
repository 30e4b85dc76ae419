package dev.penstock.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RestoreGap;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupHistoryTest {
  private static final String NAME = KafkaPositions.PREFIX + "readings/0";

  /**
   * A restored ingestor with its own offset may be a drill, whose messages the original still
   * needs.
   */
  @ParameterizedTest
  @CsvSource({"false, 200", "true, 100"})
  void followsARestoredClusterOnlyIfItContinuedFromTheFinish(
      boolean hasOwnOffset, long expectedOffset) {
    List<RestoreGap> gaps = List.of(new RestoreGap(1, 2, "other"));
    OffsetAndMetadata first = readAndFinish(null, List.of(), false, 100);

    OffsetAndMetadata second = readAndFinish(first, gaps, hasOwnOffset, 200);

    GroupHistory returned = GroupHistory.readHistory(NAME, second, List.of(), false);
    assertThat(returned.findLatestEvent().finalOffset().offset()).isEqualTo(expectedOffset);
    assertThat(returned.addStart(false).isStarted()).isTrue();
  }

  private static OffsetAndMetadata readAndFinish(
      OffsetAndMetadata group, List<RestoreGap> gaps, boolean hasOwnOffset, long endOffset) {
    String suffix =
        GroupHistory.readHistory(NAME, group, gaps, false)
            .addStart(hasOwnOffset)
            .formatFinalSuffix("p.in", new OffsetAndMetadata(endOffset));
    return new OffsetAndMetadata(endOffset, NAME + suffix);
  }
}
