package dev.penstock.graph;

import dev.penstock.operator.expression.ExpressionVersion;
import java.util.List;

/**
 * Selects the rules of an emitter that a later release has changed. It is stored as the node's
 * {@code expressionVersion}, so that stored versions keep their outputs.
 */
public final class EmitterVersion {
  /**
   * Line protocol distinguishes the outputs of windows, and a topic is one sink for ids at any
   * address. Version 1 only traces the key.
   */
  static final int CURRENT = 2;

  private EmitterVersion() {}

  /** Returns whether {@code emitter} was planned with the rules of {@link #CURRENT}. */
  public static boolean isCurrent(FlowNode emitter) {
    return ExpressionVersion.readFromLogic(GraphJson.MAPPER.readTree(emitter.logicJson()))
        >= CURRENT;
  }

  /** Returns whether {@code definition} is of an emitter whose rules depend on the version. */
  static boolean appliesTo(NodeDefinition definition) {
    return definition.kind() == NodeKind.EMITTER
        && (KeyTracing.writesLineProtocol(definition.logicJson())
            || List.of("kafka", "mqtt").contains(definition.json().at("/sink/type").asString("")));
  }
}
