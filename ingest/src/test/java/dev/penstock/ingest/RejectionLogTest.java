package dev.penstock.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.Inspector.Rejections;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RejectionLogTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final RejectionLog log = new RejectionLog(nowNanos::get);

  @Test
  void countsRejectionsSinceTheLastAcceptance() {
    log.recordRejection("p.in", "first");
    log.recordAcceptance("p.in");
    log.recordAcceptance("p.other");
    log.recordRejection("p.in", "second");

    assertThat(log.listRejections()).containsExactly(new Rejections("p.in", 2, 1, "second"));
  }

  @Test
  void boundsItsEntriesAndForgetsOldOnes() {
    for (int i = 0; i <= RejectionLog.MAX_INGESTOR_COUNT; i++) {
      log.recordRejection("p.in" + i, "invalid");
    }
    assertThat(log.listRejections()).hasSize(RejectionLog.MAX_INGESTOR_COUNT);

    nowNanos.set(RejectionLog.RETENTION_NANOS + 1);
    log.recordRejection("p.late", "invalid");

    assertThat(log.listRejections()).map(Rejections::nodeId).containsExactly("p.late");
  }
}
