package dev.penstock.operator.expression;

import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.types.CelKind;
import dev.penstock.core.data.FieldType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Translates a checked expression to registers. A subtree that has no kernel is interpreted. */
final class KernelCompiler {
  private static final int NO_REGISTER = -1;
  private static final int REGISTER_BYTES = 128;

  private final CheckedExpression checked;
  private final CompilationMemory memory;
  private final List<Register> registers = new ArrayList<>();

  /** The constants that no vector can hold, such as the year 9999. */
  private final BitSet failedConstants = new BitSet();

  private long sizeBytes;
  private boolean isInterpreted;

  private KernelCompiler(CheckedExpression checked, CompilationMemory memory) {
    this.memory = memory;
    this.checked = checked;
  }

  static Expression compileExpression(CheckedExpression checked, FieldType type) {
    try (CompilationMemory memory = new CompilationMemory()) {
      KernelCompiler compiler = new KernelCompiler(checked, memory);
      CelExpr root = checked.tree().getExpr();
      compiler.compileNode(root);
      return new Expression(
          type,
          compiler.isNullable(root, Set.of()),
          compiler.isInterpreted,
          FailureCauses.listFieldNames(checked),
          RegisterCache.holdRegisters(
              List.copyOf(compiler.registers),
              compiler.sizeBytes,
              laterMemory -> compileRegisters(checked, laterMemory)),
          compiler.sizeBytes);
    }
  }

  private static List<Register> compileRegisters(
      CheckedExpression checked, CompilationMemory memory) {
    KernelCompiler compiler = new KernelCompiler(checked, memory);
    compiler.compileNode(checked.tree().getExpr());
    return List.copyOf(compiler.registers);
  }

  /** Returns the index of the register with the node's value, which is the last one so far. */
  private int compileNode(CelExpr node) {
    if (node.getKind() == Kind.IDENT && checked.variables().containsKey(node.ident().name())) {
      return addRegister(
          new Register.Input(Objects.requireNonNull(checked.variables().get(node.ident().name()))));
    }
    if (InterpretedExpression.listIdentifiers(node).stream()
        .noneMatch(checked.variables()::containsKey)) {
      return foldConstant(node);
    }
    int firstRegister = registers.size();
    int result = node.getKind() == Kind.CALL ? compileCall(node) : NO_REGISTER;
    if (result != NO_REGISTER && failedConstants.nextSetBit(firstRegister) < 0) {
      return result;
    }
    failedConstants.clear(firstRegister, registers.size());
    registers.subList(firstRegister, registers.size()).clear();
    return compileInterpreted(node);
  }

  private int foldConstant(CelExpr node) {
    CelKind kind = checked.getType(node).kind();
    Vector constant = Vector.createConstant(CelValues.isVariableLength(kind));
    Object value = new InterpretedExpression(checked, node).evaluateRow(new Vector[0], 0);
    if (value instanceof InterpretedExpression.Failure failure) {
      if (kind == CelKind.TIMESTAMP || kind == CelKind.DURATION) {
        throw new InvalidExpressionException(failure.message());
      }
      constant.setError(0, failure.message());
    } else {
      CelValues.writeValue(constant, 0, kind, true, value);
      failedConstants.set(registers.size(), constant.hasErrors());
    }
    addSize(constant.data.length);
    return addRegister(new Register.Constant(constant));
  }

  private int compileCall(CelExpr node) {
    String function =
        switch (node.call().function()) {
          case InternalFunctions.ADD_DURATIONS -> "_+_";
          case InternalFunctions.SUBTRACT_DURATIONS -> "_-_";
          default -> node.call().function();
        };
    List<CelExpr> operands = new ArrayList<>(node.call().args());
    node.call().target().ifPresent(operands::addFirst);
    if (function.equals("@in")) {
      return compileMembership(operands.getFirst(), operands.getLast());
    }
    if (!operands.stream().map(checked::getType).allMatch(CelValues::isVectorType)) {
      return NO_REGISTER;
    }
    List<CelKind> kinds =
        operands.stream().map(operand -> checked.getType(operand).kind()).toList();
    Kernel lenient =
        switch (function) {
          case "_&&_" -> LogicKernels.createConnective(0);
          case "_||_" -> LogicKernels.createConnective(1);
          case InternalFunctions.WIDEN_INT -> InternalFunctions::widenLongs;
          case InternalFunctions.REQUIRE_VALUE -> InternalFunctions::requireValues;
          case "_?_:_" -> LogicKernels::selectBranch;
          case "_==_", "_!=_" -> KernelTable.createEquality(kinds.getFirst());
          default -> null;
        };
    Kernel kernel =
        lenient != null
            ? lenient
            : function.equals("matches")
                ? compilePattern(operands.getLast())
                : KernelTable.findKernel(function, kinds);
    if (kernel == null) {
      return NO_REGISTER;
    }
    int[] inputs = operands.stream().mapToInt(this::compileNode).toArray();
    String nullError = "an operand of '" + function.replace("_", "") + "' is null";
    boolean variableLength = CelValues.isVariableLength(checked.getType(node).kind());
    int result =
        addRegister(
            new Register.Computed(
                kernel, inputs, variableLength, lenient == null ? nullError : null));
    return function.equals("_!=_")
        ? addRegister(
            new Register.Computed(
                LogicKernels::negateBooleans, new int[] {result}, false, nullError))
        : result;
  }

  private @Nullable Kernel compilePattern(CelExpr pattern) {
    if (pattern.getKind() != Kind.CONSTANT) {
      return null;
    }
    String text = pattern.constant().stringValue();
    memory.reserveBytes(sizeBytes + MeteredPattern.estimateSizeBytes(text));
    MeteredPattern compiled = new MeteredPattern(text);
    addSize(compiled.getSizeBytes());
    isInterpreted = true;
    return StringKernels.createPatternTest(compiled);
  }

  /** Compiles {@code x in [a, b]} with literal elements as {@code x == a || x == b}. */
  private int compileMembership(CelExpr value, CelExpr list) {
    if (list.getKind() != Kind.LIST
        || !CelValues.isVectorType(checked.getType(value))
        || !list.list().elements().stream()
            .allMatch(element ->
                element.getKind() == Kind.CONSTANT
                    && checked.getType(element).equals(checked.getType(value)))) {
      return NO_REGISTER;
    }
    Kernel equality = KernelTable.createEquality(checked.getType(value).kind());
    int operand = compileNode(value);
    int result = NO_REGISTER;
    for (CelExpr element : list.list().elements()) {
      int equal =
          addRegister(
              new Register.Computed(
                  equality, new int[] {operand, foldConstant(element)}, false, null));
      result =
          result == NO_REGISTER
              ? equal
              : addRegister(
                  new Register.Computed(
                      LogicKernels.createConnective(1), new int[] {result, equal}, false, null));
    }
    return result;
  }

  private int compileInterpreted(CelExpr node) {
    isInterpreted = true;
    InterpretedExpression interpreted = new InterpretedExpression(checked, node);
    CelKind kind = checked.getType(node).kind();
    boolean nullable = isNullable(node, Set.of());
    int[] inputs =
        interpreted.getFieldIndexes().stream()
            .mapToInt(index -> addRegister(new Register.Input(index)))
            .toArray();
    Kernel kernel =
        (result, operands, from, to) -> {
          for (int row = from; row < to; row++) {
            Object value = interpreted.evaluateRow(operands, row);
            if (value instanceof InterpretedExpression.Failure failure) {
              result.setError(row, failure.message());
            } else {
              CelValues.writeValue(result, row, kind, nullable, value);
            }
          }
        };
    return addRegister(
        new Register.Computed(kernel, inputs, CelValues.isVariableLength(kind), null));
  }

  /** Returns whether the node can be null, given identifiers that a condition shows are not. */
  private boolean isNullable(CelExpr node, Set<String> nonNull) {
    if (node.getKind() == Kind.IDENT) {
      Integer index = checked.variables().get(node.ident().name());
      return index == null
          || (checked.scope().getField(index).optional() && !nonNull.contains(node.ident().name()));
    }
    if (node.getKind() == Kind.CONSTANT) {
      return node.constant().getKind() == CelConstant.Kind.NULL_VALUE;
    }
    String function = node.getKind() == Kind.CALL ? node.call().function() : "_[_]";
    if (function.equals(InternalFunctions.WIDEN_INT)) {
      return isNullable(node.call().args().getFirst(), nonNull);
    }
    if (function.equals("_?_:_")) {
      List<CelExpr> operands = node.call().args();
      return isNullable(operands.get(1), addNullTest(nonNull, operands.getFirst(), "_!=_"))
          || isNullable(operands.get(2), addNullTest(nonNull, operands.getFirst(), "_==_"));
    }
    // Only an element of a list or map can be null without being a field or a branch.
    return function.equals("_[_]") && new InterpretedExpression(checked, node).readsNullableValue();
  }

  /** Adds x to {@code nonNull} if {@code condition} is {@code x OPERATOR null}. */
  private static Set<String> addNullTest(Set<String> nonNull, CelExpr condition, String operator) {
    if (condition.getKind() != Kind.CALL || !condition.call().function().equals(operator)) {
      return nonNull;
    }
    List<String> names =
        condition.call().args().stream().map(operand -> operand.identOrDefault().name()).toList();
    Set<String> result = new HashSet<>(nonNull);
    if (names.stream().anyMatch(name -> name.startsWith(CheckedExpression.NULL_PREFIX))) {
      result.addAll(names);
    }
    return result;
  }

  private void addSize(long addedBytes) {
    sizeBytes += addedBytes;
    Expression.checkSize(sizeBytes);
  }

  private int addRegister(Register register) {
    addSize(REGISTER_BYTES);
    registers.add(register);
    return registers.size() - 1;
  }
}
