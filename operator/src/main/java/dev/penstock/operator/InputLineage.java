package dev.penstock.operator;

import dev.penstock.operator.state.SourceChange;
import org.jspecify.annotations.Nullable;

/**
 * The repartitionings that no barrier has stored: those of a replay, and those that release 0.4.0
 * has passed. Immutable.
 */
@FunctionalInterface
public interface InputLineage {
  /** The lineage of inputs that never change. */
  InputLineage NONE = (_, _) -> null;

  /** Returns the change, possibly a future one, that gives the node another partition count. */
  @Nullable SourceChange findRepartitioning(long nodeKey, boolean isRekeyed);
}
