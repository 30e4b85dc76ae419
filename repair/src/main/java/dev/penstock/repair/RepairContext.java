package dev.penstock.repair;

import dev.penstock.control.api.ControlClient;
import dev.penstock.core.connector.Connectors;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.operator.step.JunctionCompiler;
import java.util.function.Function;

/** What a preview or a replay needs of its server. Thread-safe. */
public record RepairContext(
    ControlClient control, Inspector inspector, JunctionCompiler compiler, Connectors connectors) {
  public Function<FlowNode, Junction> createJunctionCache() {
    return FlowEvaluator.createJunctionCache(compiler);
  }
}
