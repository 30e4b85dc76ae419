package dev.penstock.operator.expression;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.FieldType;
import java.util.List;

/** A compiled expression. Immutable. */
public final class Expression {
  private final FieldType type;
  private final boolean nullable;
  private final boolean hasMacro;

  /** In evaluation order. The last one is the result. */
  final List<Register> registers;

  Expression(FieldType type, boolean nullable, boolean hasMacro, List<Register> registers) {
    this.hasMacro = hasMacro;
    this.type = type;
    this.nullable = nullable;
    this.registers = List.copyOf(registers);
  }

  public FieldType getType() {
    return type;
  }

  public boolean hasMacro() {
    return hasMacro;
  }

  public boolean isNullable() {
    return nullable;
  }

  /** Evaluates every row of {@code batch}, whose schema is the scope of the compilation. */
  public Vector evaluateBatch(Batch batch) {
    return new Evaluation(this, batch, List.of()).getResult();
  }
}
