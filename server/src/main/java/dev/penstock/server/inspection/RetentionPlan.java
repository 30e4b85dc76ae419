package dev.penstock.server.inspection;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.Operation;
import dev.penstock.graph.Retention;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Compares the retentions that a change states with the servers' disks. Blocks. */
public final class RetentionPlan {
  private RetentionPlan() {}

  /** Returns the warnings for valid {@code operations}. Most changes need no request for that. */
  public static List<String> listWarnings(
      ControlClient control, Inspector inspector, List<Operation> operations) {
    Map<String, Long> nanosByNode = new TreeMap<>();
    for (Operation operation : operations) {
      if (operation instanceof Operation.Put put) {
        nanosByNode.put(put.nodeId(), Retention.findNanos(put.definitionJson()).orElse(-1));
      }
    }
    if (nanosByNode.values().stream().allMatch(nanos -> nanos < 0)) {
      return List.of();
    }
    Stream<String> servers =
        awaitResult(control.getCluster()).servers().stream()
            .filter(server -> server.info().data() && server.state() != ClusterView.State.DOWN)
            .map(server -> server.info().name());
    return new RetentionReport(new ClusterSample(inspector, servers, List.of()), nanosByNode)
        .listPlanWarnings();
  }
}
