package dev.penstock.operator.expression;

import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.types.CelKind;
import dev.penstock.core.data.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields whose ordinary values can make an expression fail: a null, a divisor of 0, or
 * text that cannot be parsed. An operation that a condition guards does not count, nor does an
 * overflow. Used once.
 */
final class FailureCauses {
  private static final Set<String> TEXT_PARSERS =
      Set.of("int", "uint", "double", "bool", "timestamp", "duration", "substring", "charAt");
  private static final Set<String> NULL_ACCEPTING_FUNCTIONS =
      Set.of("_==_", "_!=_", "@in", InternalFunctions.WIDEN_INT);

  private final CheckedExpression checked;
  private final Set<String> fieldNames = new TreeSet<>();

  private FailureCauses(CheckedExpression checked) {
    this.checked = checked;
  }

  static Set<String> listFieldNames(CheckedExpression checked) {
    FailureCauses causes = new FailureCauses(checked);
    causes.visitNode(checked.tree().getExpr());
    return Set.copyOf(causes.fieldNames);
  }

  private void visitNode(CelExpr node) {
    if (node.getKind() != Kind.CALL) {
      return;
    }
    String function = node.call().function();
    List<CelExpr> operands = new ArrayList<>(node.call().args());
    node.call().target().ifPresent(operands::addFirst);
    switch (function) {
      case "_&&_", "_||_" -> operands.clear();
      case "_?_:_" -> operands.subList(1, operands.size()).clear();
      case "_/_", "_%_" -> addFieldsIfOfKind(operands.getLast(), CelKind.INT);
      default -> {
        if (TEXT_PARSERS.contains(function)) {
          addFieldsIfOfKind(operands.getFirst(), CelKind.STRING);
        }
      }
    }
    for (CelExpr operand : operands) {
      Field field = operand.getKind() == Kind.IDENT ? findField(operand.ident().name()) : null;
      if (field != null && field.optional() && !NULL_ACCEPTING_FUNCTIONS.contains(function)) {
        fieldNames.add(field.name());
      }
      visitNode(operand);
    }
  }

  private void addFieldsIfOfKind(CelExpr operand, CelKind kind) {
    if (checked.getType(operand).kind() == kind) {
      for (String identifier : InterpretedExpression.listIdentifiers(operand)) {
        Field field = findField(identifier);
        if (field != null) {
          fieldNames.add(field.name());
        }
      }
    }
  }

  private @Nullable Field findField(String identifier) {
    Integer index = checked.variables().get(identifier);
    return index == null ? null : checked.scope().getField(index);
  }
}
