package dev.penstock.server.preview;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.WorkMeter;
import dev.penstock.server.response.Documents;
import dev.penstock.slice.SliceItem;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

class PreviewCostTest {
  private static final Schema SCHEMA = Schema.of(new Field("key", FieldType.INT, false));
  private static final FlowGraph FLOW =
      new FlowGraph(
          List.of(
              new FlowNode(
                  "s",
                  1024,
                  "p.in",
                  NodeKind.INGESTOR,
                  "{}",
                  SCHEMA,
                  SCHEMA,
                  List.of(),
                  List.of(),
                  true,
                  0,
                  null,
                  null,
                  1)),
          List.of(new SliceItem.Location(1024, 1, "s1")));

  /** Its servers have no logs, so the rate is that of the sample. */
  private final Inspector inspector =
      (Inspector)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Inspector.class},
              (_, _, _) ->
                  CompletableFuture.completedFuture(
                      new Inspector.ServerStatus(List.of(), List.of())));

  /** The sample of 600 records within the last minute means 10 a second. */
  @ParameterizedTest
  @CsvSource({"1, 50, 0, 0", "1, 200, 0, 1", "190, 200, 0, 0", "400, 200, 0, 0", "1, 200, 3600, 0"})
  void refusesAnIncreaseBeyondOneCoreAtTheRecentRate(
      long beforeMillis, long afterMillis, long ageSeconds, int expectedRefusalCount) {
    Batch batch = Batch.fromRows(SCHEMA, Collections.nCopies(600, List.of(1L)));
    long timeNanos = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis() - 1000 * ageSeconds);
    PreviewCost cost = new PreviewCost(inspector, System.nanoTime());
    cost.addCosts(
        FLOW,
        List.of(Records.of(new Origin(1024, 0, 1, timeNanos), batch, batch.columns().getFirst())),
        new PreviewCost.Measured<>("", beforeMillis * 1e6),
        new PreviewCost.Measured<>("", afterMillis * 1e6));
    ObjectNode document = Documents.createObject();
    cost.putResults(document);
    assertThat(document.path("refusals")).hasSize(expectedRefusalCount);
  }

  @Test
  void chargesAStoppedEvaluationOnlyToTheRecordsThatItStarted() {
    Batch batch = Batch.fromRows(SCHEMA, Collections.nCopies(600, List.of(1L)));
    Records sample = Records.of(new Origin(1024, 0, 1, 0), batch, batch.columns().getFirst());
    List<Integer> partSizes = new ArrayList<>();
    PreviewCost cost = new PreviewCost(inspector, System.nanoTime());
    PreviewCost.Measured<String> measured =
        cost.measureEvaluation(() -> {
          cost.evaluateRecords(
              sample,
              part -> {
                partSizes.add(part.getRowCount());
                while (partSizes.size() == 4) {
                  WorkMeter.chargeCost(1);
                }
              });
          return "finished";
        });
    assertThat(measured.result()).isNull();
    assertThat(measured.nanosPerRecord()).isPositive();
    assertThat(partSizes).containsExactly(1, 1, 2, 4);
  }
}
