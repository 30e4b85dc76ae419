package dev.penstock.server.inspection;

import dev.penstock.control.api.ControlClient;
import dev.penstock.core.connector.Connectors;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.operator.step.JunctionCompiler;
import java.util.function.Function;

/** What the endpoints that preview, tap and repair need of their server. Thread-safe. */
public record ClusterServices(
    ControlClient control, Inspector inspector, JunctionCompiler compiler, Connectors connectors) {

  public Function<FlowNode, Junction> createJunctionCache() {
    return FlowEvaluator.createJunctionCache(compiler);
  }
}
