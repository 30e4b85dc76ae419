package dev.penstock.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.engine.entry.StateUpdate;
import java.util.List;
import org.junit.jupiter.api.Test;

final class UnsentRequestsTest {
  private static final Schema SCHEMA = Schema.of(new Field("key", FieldType.STRING, false));

  private final LogState state = new LogState();

  @Test
  void continuesFromTheSharesThatVersion010Stored() {
    replayShare(5, 1, new byte[] {1});
    replayShare(6, 1, new byte[] {2});
    replayShare(6, 2, new byte[] {3});
    replayShare(6, 3, new byte[] {4});
    replayShare(5, 1, new byte[0]);
    replayShare(6, 2, new byte[0]);
    replayShare(6, 3, new byte[] {4});

    List<EncodedShare> shares =
        List.of(new EncodedShare(1, new byte[] {2}), new EncodedShare(3, new byte[] {4}));
    assertThat(state.getPartition().getUnsentRequests().listRequests())
        .usingRecursiveComparison()
        .isEqualTo(List.of(new StateUpdate.UnsentRequest("source", 6, 0, 9, SCHEMA, shares, 0)));
  }

  private void replayShare(long offset, long partitionId, byte[] rows) {
    state.apply(new StateUpdate.UnsentShare(offset, partitionId, 9, SCHEMA, rows));
  }
}
