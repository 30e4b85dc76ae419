package dev.penstock.engine.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SharedSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OrderServiceTest {
  @Test
  void grantsNoRowBeyondTheBarrierOfItsSlice() {
    Simulation simulation = new Simulation(1);
    List<LogResponse> responses = new ArrayList<>();
    List<SharedSink.Member> members =
        List.of(new SharedSink.Member(7, "sink", 0, List.of(new SharedSink.Range(1, 1, 0))));
    List<LogRequest.PendingRow> rows =
        List.of(new LogRequest.PendingRow(0, 1, 0, 5), new LogRequest.PendingRow(1, 2, 1, 5));
    simulation.addServer(
        "primary",
        process -> {
          OrderService service =
              new OrderService(process, 1, (_, _, response) -> responses.add(response));
          service.setSinks(List.of(new SharedSink(members, 1)));
          service.applyReport(
              "emitter",
              new LogRequest.ReportRows(
                  1, 9, 0, 7, 1, "sink", new LogRequest.LaneProgress(0, 2), rows, List.of()));
        });
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(responses).containsExactly(new LogResponse.RowsGranted(1, 9, List.of(0L)));
  }
}
