package dev.penstock.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.client.protocol.Frame;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A payload is valid before a change of the partition count and the schema, and after its revert.
 */
class EncodedRequestTest {
  private static final Field METER = new Field("meter", FieldType.STRING, false);
  private static final Frame.Layout REVERTED =
      createLayout(3072, 1, METER, new Field("note", FieldType.STRING, true));

  private final EncodedRequest request =
      new EncodedRequest(
          1024,
          0,
          new int[0],
          null,
          "json",
          "{\"meter\":\"m\",\"note\":\"a\"}".getBytes(UTF_8),
          0,
          null,
          null);

  @Test
  void failsAPayloadThatHasWaitedAtAnArbitraryPartition() {
    EncodedRequest queued = request.divideRecords(createLayout(2048, 4, METER)).getFirst();

    assertThatThrownBy(() -> queued.divideRecords(REVERTED))
        .isInstanceOf(PenstockException.class)
        .hasMessageContaining("note");
  }

  @Test
  void dividesAPayloadThatHasWaitedAtTheOnlyPartition() {
    EncodedRequest queued = request.divideRecords(createLayout(2048, 1, METER)).getFirst();

    assertThat(queued.divideRecords(REVERTED).getFirst().sourceRows()).containsExactly(0);
  }

  private static Frame.Layout createLayout(
      long firstPartitionId, int partitionCount, Field... fields) {
    return new Frame.Layout(
        true,
        0,
        Schema.of(fields),
        "meter",
        firstPartitionId,
        Collections.nCopies(partitionCount, "127.0.0.1:1"),
        List.of(),
        "cluster",
        Map.of(),
        List.of(),
        0,
        List.of(),
        List.of(),
        null);
  }
}
