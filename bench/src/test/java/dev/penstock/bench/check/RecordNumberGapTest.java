package dev.penstock.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.bench.history.Promise;
import dev.penstock.bench.history.Violations;
import org.junit.jupiter.api.Test;

/** The id check when record numbers jump to the wall clock in nanoseconds, as after a failover. */
class RecordNumberGapTest {
  private static final long FIRST_SEQUENCE_AFTER_GAP = 100;

  @Test
  void passesGap() {
    assertThat(new ScriptedRun(RecordNumberGapTest::addGap).checkHistory().violations()).isEmpty();
  }

  @Test
  void catchesIdThatIgnoresTheGap() {
    ScriptedRun run = new ScriptedRun(RecordNumberGapTest::addGap);
    run.findOutput(ScriptedRun.OTHER, 2, 110).fields.put("_id", "2-110");
    assertIdViolation(run, "Ids differ");
  }

  @Test
  void catchesRecordNumberThatIsReusedAfterTheGap() {
    ScriptedRun run =
        new ScriptedRun(send -> {
          addGap(send);
          if (send.sequence >= 400) {
            send.recordNumber = send.sequence - 400;
          }
        });
    assertIdViolation(run, "share an id");
  }

  private static void addGap(ScriptedRun.Send send) {
    if (send.sequence >= FIRST_SEQUENCE_AFTER_GAP) {
      send.recordNumber += ScriptedRun.START;
    }
  }

  private static void assertIdViolation(ScriptedRun run, String expectedText) {
    assertThat(run.checkHistory().violations())
        .allMatch(group -> group.promise() == Promise.P4)
        .flatExtracting(Violations.Group::examples)
        .anyMatch(example -> example.contains(expectedText));
  }
}
