package dev.penstock.engine.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OrderedSenderTest {
  private static final int LANE_COUNT = 100;

  @Test
  void boundsTheRowsOfAllLanesAndGivesEachSome() {
    Batch batch =
        Batch.fromRows(
            Schema.of(new Field("key", FieldType.INT, false)),
            Collections.nCopies(10_000, List.of(1L)));
    Records records = Records.of(new Origin(1, 0, 1, 0), batch, batch.columns().getFirst());
    List<Integer> rowCounts = new ArrayList<>();
    Simulation simulation = new Simulation(1);
    simulation.addServer(
        "server",
        process -> {
          LogLinks links =
              new LogLinks(
                  process,
                  (_, _, request) ->
                      rowCounts.add(((LogRequest.ReportRows) request).addedRows().size()));
          links.setPrimary(1, "server");
          for (int nodeKey = 0; nodeKey < LANE_COUNT; nodeKey++) {
            new OrderedSender(links.getLink(1), nodeKey, 1, "sink", 0, () -> {})
                .addRecords(
                    records,
                    new StreamHeader(
                        records.origin(), -1, new Mark(0, 1, batch.rowCount(), 0, 0, 0)),
                    (_, _) -> {},
                    () -> {});
          }
        });
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(rowCounts).hasSize(LANE_COUNT).doesNotContain(0);
    assertThat(rowCounts.stream().mapToInt(count -> count).sum()).isLessThan(200_000);
  }
}
