package dev.penstock.operator.expression;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.FieldType;
import java.util.List;
import java.util.Set;

/** A compiled expression. Immutable. */
public final class Expression {
  private static final long MAX_COMPILED_BYTES = 48 << 20;

  private final long sizeBytes;
  private final FieldType type;
  private final boolean nullable;
  private final boolean isInterpreted;

  private final Set<String> failureCauses;
  private final RegisterCache.RegisterSource registers;

  Expression(
      FieldType type,
      boolean nullable,
      boolean isInterpreted,
      Set<String> failureCauses,
      RegisterCache.RegisterSource registers,
      long sizeBytes) {
    this.failureCauses = failureCauses;
    this.sizeBytes = sizeBytes;
    this.isInterpreted = isInterpreted;
    this.type = type;
    this.nullable = nullable;
    this.registers = registers;
  }

  /** Refuses {@code sizeBytes} of compiled expressions, if they are too many for one junction. */
  public static void checkSize(long sizeBytes) {
    if (sizeBytes > MAX_COMPILED_BYTES) {
      throw new InvalidExpressionException(
          "the regular expressions and constants of the junction need more memory than maxBytes="
              + MAX_COMPILED_BYTES);
    }
  }

  /** Returns the approximate memory of the registers, constants and regular expressions. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the registers in evaluation order. The last one is the result. */
  List<Register> getRegisters(CompilationMemory memory) {
    return registers.getRegisters(memory);
  }

  public FieldType getType() {
    return type;
  }

  public boolean isInterpreted() {
    return isInterpreted;
  }

  /** Returns the names of the fields that {@link FailureCauses} finds. */
  public Set<String> getFailureCauses() {
    return failureCauses;
  }

  public boolean isNullable() {
    return nullable;
  }

  /** Evaluates every row of {@code batch}, whose schema is the scope of the compilation. */
  public Vector evaluateBatch(Batch batch) {
    return new Evaluation(this, batch, List.of()).getResult();
  }
}
