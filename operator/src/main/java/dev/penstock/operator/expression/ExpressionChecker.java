package dev.penstock.operator.expression;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelValidationResult;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.ast.CelMutableExpr;
import dev.cel.common.ast.CelMutableExpr.CelMutableCall;
import dev.cel.common.ast.CelMutableExpr.CelMutableComprehension;
import dev.cel.common.ast.CelMutableExpr.CelMutableIdent;
import dev.cel.common.ast.CelMutableExprConverter;
import dev.cel.common.types.CelType;
import dev.cel.common.types.ListType;
import dev.cel.common.types.SimpleType;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses and type-checks one expression. Before cel-java checks the tree, this class rewrites what
 * CEL would refuse: it gives fields identifiers that cannot collide with CEL's own, converts an int
 * that meets a double, and gives {@code null} the type of the value that it meets.
 */
final class ExpressionChecker {
  private static final Set<String> ARITHMETIC =
      Set.of("_+_", "_-_", "_*_", "_/_", "math.@min", "math.@max");
  private static final Set<String> ORDERINGS = Set.of("_<_", "_<=_", "_>_", "_>=_");
  private static final Set<String> EQUALITIES = Set.of("_==_", "_!=_");

  private static final Set<String> LIST_WRITERS = Set.of("format", "join");

  private final Schema scope;
  private final boolean isInitialVersion;
  private final boolean failsNullMembership;
  private final boolean correctsTextAndDurations;
  private final CelAbstractSyntaxTree parsed;
  private final Map<String, Integer> variables = new TreeMap<>();
  private final Map<String, CelType> declarations = new TreeMap<>();
  private final Map<Long, CelType> inferredTypes = new HashMap<>();

  /** The variables of the enclosing macros, with their types. */
  private Map<String, CelType> locals = new TreeMap<>();

  private long nextNodeId = 1L << 32;

  private ExpressionChecker(String text, Schema scope, int version) {
    this.scope = scope;
    isInitialVersion = version == ExpressionVersion.INITIAL;
    failsNullMembership = ExpressionVersion.failsNullMembership(version);
    correctsTextAndDurations = version >= ExpressionVersion.CURRENT;
    parsed = CelEnvironment.parseText(text);
  }

  /** An int result or a {@code null} is converted to {@code expectedType}, if that is possible. */
  static CheckedExpression checkText(
      String text, Schema scope, @Nullable FieldType expectedType, int version) {
    ExpressionChecker checker = new ExpressionChecker(text, scope, version);
    CelMutableExpr root = CelMutableExprConverter.fromCelExpr(checker.parsed.getExpr());
    checker.rewriteNode(root);
    if (expectedType != null) {
      checker.convertNode(root, CelValues.toCelType(expectedType), true);
    }
    return new CheckedExpression(
        CelEnvironment.getTree(checker.checkNode(root)), scope, checker.variables);
  }

  private void rewriteNode(CelMutableExpr node) {
    int fieldIndex = findFieldIndex(node);
    if (fieldIndex >= 0) {
      variables.put("@" + fieldIndex, fieldIndex);
      declareVariable(
          node, "@" + fieldIndex, CelValues.toCelType(scope.getField(fieldIndex).type()));
      return;
    }
    switch (node.getKind()) {
      case SELECT -> rewriteNode(node.select().operand());
      case CALL -> {
        rewriteCall(node.call());
        if (!isInitialVersion) {
          correctFunction(node);
        }
        if (correctsTextAndDurations) {
          correctTextOrDurationFunction(node);
        }
      }
      case COMPREHENSION -> rewriteComprehension(node.comprehension());
      case LIST -> {
        node.list().elements().forEach(this::rewriteNode);
        unifyTypes(node.list().elements(), true);
      }
      case MAP -> {
        node.map()
            .entries()
            .forEach(entry -> {
              rewriteNode(entry.key());
              rewriteNode(entry.value());
            });
        unifyTypes(node.map().entries().stream().map(entry -> entry.value()).toList(), true);
      }
      default -> {}
    }
  }

  /** Resolves {@code name}, {@code state.name} and {@code fields["name"]}, or returns -1. */
  private int findFieldIndex(CelMutableExpr node) {
    if (node.getKind() == Kind.IDENT) {
      return locals.containsKey(node.ident().name()) ? -1 : scope.indexOf(node.ident().name());
    }
    String name = null;
    if (node.getKind() == Kind.SELECT
        && !node.select().testOnly()
        && isGlobal(node.select().operand(), "state")) {
      name = "state." + node.select().field();
    } else if (node.getKind() == Kind.CALL
        && node.call().function().equals("_[_]")
        && isGlobal(node.call().args().getFirst(), "fields")) {
      CelMutableExpr index = node.call().args().getLast();
      name =
          isConstant(index, CelConstant.Kind.STRING_VALUE) ? index.constant().stringValue() : null;
    }
    if (name != null && scope.indexOf(name) < 0) {
      throw new InvalidExpressionException("undeclared reference to '" + name + "'");
    }
    return name == null ? -1 : scope.indexOf(name);
  }

  private void rewriteCall(CelMutableCall call) {
    String function = call.function();
    Consumer<CelMutableExpr> rewriter =
        correctsTextAndDurations && LIST_WRITERS.contains(function)
            ? this::rewriteWithoutConversion
            : this::rewriteNode;
    call.target().filter(target -> !isGlobal(target, "math")).ifPresent(rewriter);
    List<CelMutableExpr> arguments = call.args();
    arguments.forEach(rewriter);
    if (ARITHMETIC.contains(function) || ORDERINGS.contains(function)) {
      unifyTypes(arguments, false);
    } else if (EQUALITIES.contains(function)) {
      unifyTypes(arguments, true);
    } else if (function.equals("_&&_") || function.equals("_||_")) {
      arguments.forEach(this::rejectNull);
    } else if (function.equals("_?_:_")) {
      unifyTypes(arguments.subList(1, 3), true);
    } else if (function.equals("@in") && arguments.getLast().getKind() == Kind.LIST) {
      List<CelMutableExpr> operands = new ArrayList<>(arguments.getLast().list().elements());
      operands.add(arguments.getFirst());
      unifyTypes(operands, true);
    }
  }

  /** Rewrites the calls whose result in cel-java is not the documented one. */
  private void correctFunction(CelMutableExpr node) {
    CelMutableCall call = node.call();
    List<CelMutableExpr> arguments = call.args();
    switch (call.function()) {
      case "@in" -> {
        if (failsNullMembership
            && mayBeNull(arguments.getFirst())
            && !containsNullLiteral(arguments.getLast())) {
          wrapNode(arguments.getFirst(), InternalFunctions.REQUIRE_VALUE);
        }
      }
      case "trunc" -> {
        if (inferType(node).equals(SimpleType.DOUBLE)) {
          node.setCall(CelMutableCall.create(InternalFunctions.TRUNCATE_DOUBLE, arguments));
        }
      }
      case "math.@min", "math.@max" -> {
        if (inferType(arguments.getFirst()) instanceof ListType list
            && (list.elemType().equals(SimpleType.INT)
                || list.elemType().equals(SimpleType.DOUBLE))) {
          wrapNode(node, list.elemType().name());
        }
      }
      default -> {}
    }
  }

  /** The elements of a list that is only written as text do not meet each other. */
  private void rewriteWithoutConversion(CelMutableExpr node) {
    if (node.getKind() == Kind.LIST) {
      node.list().elements().forEach(this::rewriteNode);
    } else {
      rewriteNode(node);
    }
  }

  private void correctTextOrDurationFunction(CelMutableExpr node) {
    CelMutableCall call = node.call();
    List<CelMutableExpr> arguments = call.args();
    CelMutableExpr target = call.target().orElse(null);
    if (target == null) {
      if (call.function().equals("duration")
          && arguments.size() == 1
          && inferType(arguments.getFirst()).equals(SimpleType.STRING)) {
        wrapNode(arguments.getFirst(), InternalFunctions.ROUND_DURATION_TEXT);
      } else if (List.of("_+_", "_-_").contains(call.function())
          && arguments.stream()
              .allMatch(operand -> inferType(operand).equals(SimpleType.DURATION))) {
        node.setCall(
            CelMutableCall.create(
                call.function().equals("_+_")
                    ? InternalFunctions.ADD_DURATIONS
                    : InternalFunctions.SUBTRACT_DURATIONS,
                arguments));
      }
    } else if (LIST_WRITERS.contains(call.function())) {
      Stream.concat(Stream.of(target), arguments.stream())
          .filter(operand -> inferType(operand) instanceof ListType)
          .forEach(list -> wrapNode(list, InternalFunctions.REQUIRE_ELEMENTS));
    } else if (call.function().equals("indexOf")
        && arguments.size() == 1
        && inferType(node).equals(SimpleType.INT)) {
      node.setCall(
          CelMutableCall.create(InternalFunctions.FIND_FIRST_INDEX, target, arguments.getFirst()));
    } else if (List.of("indexOf", "lastIndexOf").contains(call.function())
        && arguments.size() == 2
        && inferType(node).equals(SimpleType.INT)) {
      node.setCall(
          CelMutableCall.create(
              call.function().equals("indexOf")
                  ? InternalFunctions.FIND_NEXT_INDEX
                  : InternalFunctions.FIND_PREVIOUS_INDEX,
              target,
              arguments.getFirst(),
              arguments.getLast()));
    } else if (List.of("getHours", "getMinutes").contains(call.function())
        && inferType(target).equals(SimpleType.DURATION)) {
      wrapNode(target, InternalFunctions.TRUNCATE_DURATION);
    }
  }

  private static boolean containsNullLiteral(CelMutableExpr node) {
    return node.getKind() == Kind.LIST
        && node.list().elements().stream()
            .anyMatch(element ->
                element.getKind() == Kind.IDENT
                    && element.ident().name().startsWith(CheckedExpression.NULL_PREFIX));
  }

  private boolean mayBeNull(CelMutableExpr node) {
    return switch (node.getKind()) {
      case IDENT -> {
        Integer index = variables.get(node.ident().name());
        yield index == null || scope.getField(index).optional();
      }
      case CALL ->
          List.of("_?_:_", "_[_]", InternalFunctions.WIDEN_INT).contains(node.call().function());
      case SELECT -> true;
      default -> false;
    };
  }

  /**
   * Negates an operand that may be null twice. That makes a null an error, which cel-java lets the
   * other operand override; on a null itself it stops at once.
   */
  private void rejectNull(CelMutableExpr node) {
    Integer index = node.getKind() == Kind.IDENT ? variables.get(node.ident().name()) : null;
    boolean selectsValue =
        node.getKind() == Kind.CALL && List.of("_?_:_", "_[_]").contains(node.call().function());
    if ((selectsValue || (index != null && scope.getField(index).optional()))
        && inferType(node).equals(SimpleType.BOOL)) {
      wrapNode(node, "!_");
      wrapNode(node, "!_");
    }
  }

  private void wrapNode(CelMutableExpr node, String function) {
    CelMutableExpr operand = CelMutableExpr.newInstance(node);
    operand.setId(nextNodeId++);
    node.setCall(CelMutableCall.create(function, operand));
  }

  private void rewriteComprehension(CelMutableComprehension loop) {
    rewriteNode(loop.iterRange());
    rewriteNode(loop.accuInit());
    CelType range = inferType(loop.iterRange());
    Map<String, CelType> enclosing = locals;
    locals = new TreeMap<>(enclosing);
    locals.put(loop.iterVar(), range instanceof ListType list ? list.elemType() : SimpleType.DYN);
    locals.put(loop.accuVar(), SimpleType.DYN);
    rewriteNode(loop.loopCondition());
    rewriteNode(loop.loopStep());
    rewriteNode(loop.result());
    locals = enclosing;
  }

  private void unifyTypes(List<CelMutableExpr> nodes, boolean allowsNull) {
    if (nodes.size() < 2) {
      return;
    }
    CelType common = null;
    for (CelMutableExpr node : nodes) {
      CelType type = inferType(node);
      if (CelValues.findFieldType(type) != null
          && (common == null || type.equals(SimpleType.DOUBLE))) {
        common = type;
      }
    }
    if (common != null) {
      for (CelMutableExpr node : nodes) {
        convertNode(node, common, allowsNull);
      }
    }
  }

  private void convertNode(CelMutableExpr node, CelType target, boolean allowsNull) {
    if (allowsNull && isConstant(node, CelConstant.Kind.NULL_VALUE)) {
      declareVariable(node, CheckedExpression.NULL_PREFIX + target.kind(), target);
    } else if (target.equals(SimpleType.DOUBLE) && inferType(node).equals(SimpleType.INT)) {
      if (node.getKind() == Kind.CONSTANT) {
        node.setConstant(CelConstant.ofValue((double) node.constant().int64Value()));
      } else {
        wrapNode(
            node,
            allowsNull && !isInitialVersion && mayBeNull(node)
                ? InternalFunctions.WIDEN_INT
                : "double");
      }
      inferredTypes.put(node.id(), target);
    }
  }

  private void declareVariable(CelMutableExpr node, String identifier, CelType type) {
    node.setIdent(CelMutableIdent.create(identifier));
    declarations.put(identifier, type);
    inferredTypes.put(node.id(), type);
  }

  /** Returns the type of a rewritten node, or {@code dyn} if it has a type error. */
  private CelType inferType(CelMutableExpr node) {
    CelType type = inferredTypes.get(node.id());
    if (type == null) {
      type = inferCommonType(node);
    }
    if (type == null) {
      CelValidationResult result = checkNode(node);
      type = result.hasError() ? SimpleType.DYN : CelEnvironment.getTree(result).getResultType();
    }
    inferredTypes.put(node.id(), type);
    return type;
  }

  /** Types the most frequent nodes without the cost of running the checker. */
  private @Nullable CelType inferCommonType(CelMutableExpr node) {
    if (node.getKind() == Kind.CONSTANT) {
      return switch (node.constant().getKind()) {
        case INT64_VALUE -> SimpleType.INT;
        case DOUBLE_VALUE -> SimpleType.DOUBLE;
        case STRING_VALUE -> SimpleType.STRING;
        case NULL_VALUE -> SimpleType.NULL_TYPE;
        default -> null;
      };
    }
    if (node.getKind() == Kind.CALL && ARITHMETIC.contains(node.call().function())) {
      CelType type = inferType(node.call().args().getFirst());
      boolean numeric = type.equals(SimpleType.INT) || type.equals(SimpleType.DOUBLE);
      return numeric && type.equals(inferType(node.call().args().getLast())) ? type : null;
    }
    return null;
  }

  private CelValidationResult checkNode(CelMutableExpr node) {
    Map<String, CelType> visible = new TreeMap<>(declarations);
    visible.putAll(locals);
    return CelEnvironment.checkTree(
        CelAbstractSyntaxTree.newParsedAst(
            CelMutableExprConverter.fromMutableExpr(node), parsed.getSource()),
        visible);
  }

  private boolean isGlobal(CelMutableExpr node, String name) {
    return node.getKind() == Kind.IDENT
        && node.ident().name().equals(name)
        && !locals.containsKey(name);
  }

  private static boolean isConstant(CelMutableExpr node, CelConstant.Kind kind) {
    return node.getKind() == Kind.CONSTANT && node.constant().getKind() == kind;
  }
}
