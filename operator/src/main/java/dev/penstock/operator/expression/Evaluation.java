package dev.penstock.operator.expression;

import dev.penstock.core.data.Batch;
import dev.penstock.operator.WorkMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The registers of one expression for one batch. Construction computes everything that depends only
 * on the batch. What depends on a deferred variable is computed row by row, so that a row's
 * variable can depend on an earlier row's result.
 */
public final class Evaluation {
  private final Vector result;
  private final Operation[] deferredOperations;

  private record Operation(Register.Computed register, Vector result, Vector[] operands) {
    void computeRows(int from, int to) {
      register.kernel().computeRows(result, operands, from, to);
      String nullError = register.nullError();
      // In reverse, so that the error of the first operand remains.
      for (int i = operands.length - 1; nullError != null && i >= 0; i--) {
        Vector operand = operands[i];
        if (operand.nulls != null || operand.errors != null) {
          for (int row = from; row < to; row++) {
            if (!operand.hasValue(row)) {
              result.overrideError(
                  row, Objects.requireNonNullElse(operand.getError(row), nullError));
            }
          }
        }
      }
    }
  }

  /**
   * The scope of {@code expression} is the fields of {@code batch}, then the deferred variables.
   */
  public Evaluation(Expression expression, Batch batch, List<Vector> deferredVariables) {
    List<Operation> operations = new ArrayList<>();
    try (CompilationMemory memory = new CompilationMemory()) {
      result =
          computeRegisters(expression.getRegisters(memory), batch, deferredVariables, operations);
    }
    deferredOperations = operations.toArray(new Operation[0]);
  }

  /** Returns the result, and adds what depends on a deferred variable to {@code operations}. */
  private static Vector computeRegisters(
      List<Register> registers,
      Batch batch,
      List<Vector> deferredVariables,
      List<Operation> operations) {
    int rowCount = batch.rowCount();
    int columnCount = batch.columns().size();
    Vector[] vectors = new Vector[registers.size()];
    boolean[] deferred = new boolean[vectors.length];
    for (int i = 0; i < vectors.length; i++) {
      switch (registers.get(i)) {
        case Register.Constant(Vector value) -> vectors[i] = value;
        case Register.Input(int index) -> {
          deferred[i] = index >= columnCount;
          vectors[i] =
              deferred[i]
                  ? deferredVariables.get(index - columnCount)
                  : new Vector(batch.columns().get(index), rowCount);
        }
        case Register.Computed computed -> {
          Vector[] operands = new Vector[computed.operands().length];
          for (int j = 0; j < operands.length; j++) {
            operands[j] = vectors[computed.operands()[j]];
            deferred[i] |= deferred[computed.operands()[j]];
            if (operands[j].isVariableLength() && !deferred[computed.operands()[j]]) {
              WorkMeter.chargeCost(operands[j].getTotalLength(rowCount));
            }
          }
          vectors[i] = new Vector(computed.variableLength(), rowCount);
          Operation operation = new Operation(computed, vectors[i], operands);
          if (deferred[i]) {
            operations.add(operation);
          } else {
            operation.computeRows(0, rowCount);
          }
        }
      }
    }
    return vectors[vectors.length - 1];
  }

  /** Completes the next rows, {@code [from, to)}, whose deferred variables have been written. */
  public void completeRows(int from, int to) {
    for (Operation operation : deferredOperations) {
      operation.computeRows(from, to);
    }
  }

  public Vector getResult() {
    return result;
  }
}
