package dev.penstock.operator.step;

import dev.penstock.core.data.Records;
import dev.penstock.operator.state.KeyIndex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One compiled step. Immutable. */
interface Step {
  /**
   * Transforms {@code input}, whose origin rows are indexes of the stage's input. It reports failed
   * rows to {@code attempt}, and changes state only through {@link Attempt#deferWrite}.
   */
  Records applyStep(Records input, Attempt attempt);

  /** Returns the state that the step keeps. */
  default List<StateDeclaration> getStateDeclarations() {
    return List.of();
  }

  /** See {@code Junction.getKeyReaders}. */
  default @Nullable KeyIndex readStateKeys(Records junctionInput) {
    return new KeyIndex(junctionInput.keys(), junctionInput.getRowCount());
  }

  /** Returns the shortest ingest time after which the step's state changes without a record. */
  default long getTimeoutNanos() {
    return Long.MAX_VALUE;
  }
}
