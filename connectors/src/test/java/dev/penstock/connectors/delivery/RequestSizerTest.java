package dev.penstock.connectors.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.connectors.SinkStream;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class RequestSizerTest {
  private final RequestSizer sizer = new RequestSizer();
  private final DeliveryQueue queue = new DeliveryQueue();

  private void fillQueue() {
    Batch batch =
        Batch.fromRows(
            Schema.of(new Field("n", FieldType.INT, false)),
            Collections.nCopies(50_000, List.of(1L)));
    Records records = Records.of(new Origin(7, 0, 3, 0), batch, batch.columns().getFirst());
    queue.clear();
    queue.add(
        new SinkStream.Item(
            new SinkConnection.Delivery(records, "json", false, _ -> {}), new AtomicBoolean()));
  }

  @Test
  void rarelyExceedsTheSizeThatASinkAccepts() {
    assertThat(countFailures(400, 100_000)).isLessThan(20);
  }

  @Test
  void regainsTheFullSizeSoonAfterAnOutage() {
    assertThat(countFailures(100, 0)).isEqualTo(100);
    assertThat(sizer.getLimitBytes()).isLessThan(100);
    assertThat(countFailures(20, 1_000_000)).isZero();
    assertThat(sizer.getLimitBytes()).isGreaterThan(1_000_000);
  }

  private int countFailures(int requestCount, int acceptedBytes) {
    int failureCount = 0;
    for (int i = 0; i < requestCount; i++) {
      fillQueue();
      Chunk chunk = queue.takeChunk(Integer.MAX_VALUE, Math.min(1_000_000, sizer.getLimitBytes()));

      if (chunk.getEstimatedBytes() > acceptedBytes) {
        failureCount++;
        sizer.recordFailure(chunk);
      } else {
        sizer.recordSuccess(chunk);
      }
    }
    return failureCount;
  }
}
