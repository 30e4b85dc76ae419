package dev.penstock.engine.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.engine.protocol.RowOrder;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SharedSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OrderServiceTest {
  private static final List<SharedSink.Range> RANGES = List.of(new SharedSink.Range(1, 1, 0));

  @Test
  void grantsNoRowBeyondTheBarrierOfItsSlice() {
    assertGrantsFirstRow(
        new SharedSink(List.of(new SharedSink.Member(7, "sink", 0, RANGES)), 1), 0);
  }

  @Test
  void holdsACopyWhoseRepairIsNotYetInItsSlice() {
    List<SharedSink.Member> members =
        List.of(
            new SharedSink.Member(7, "sink", 1, RANGES),
            new SharedSink.Member(8, "sink", 0, RANGES));

    assertGrantsFirstRow(new SharedSink(members, 2), 2);
  }

  /** Reports a row of revision 1 and one of revision 2 for the member 7. */
  private static void assertGrantsFirstRow(SharedSink sink, long unrepairedRevision) {
    Simulation simulation = new Simulation(1);
    List<LogResponse> responses = new ArrayList<>();
    List<LogRequest.PendingRow> rows =
        List.of(
            new LogRequest.PendingRow(0, 1, RowOrder.of(0), 5, new RevisionRange(1, 1)),
            new LogRequest.PendingRow(1, 2, RowOrder.of(1), 5, new RevisionRange(2, 2)));
    simulation.addServer(
        "primary",
        process -> {
          OrderService service =
              new OrderService(process, 1, (_, _, response) -> responses.add(response));
          service.setSinks(List.of(sink));
          service.applyReport(
              "emitter",
              new LogRequest.ReportRows(
                  1,
                  9,
                  0,
                  7,
                  1,
                  "sink",
                  new LogRequest.LaneProgress(0, RowOrder.of(2), 0, 1),
                  rows,
                  List.of(),
                  unrepairedRevision));
        });
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(responses)
        .containsExactly(new LogResponse.RowsGranted(1, 9, List.of(0L), Long.MAX_VALUE));
  }
}
