package dev.penstock.operator;

import dev.penstock.core.data.UnrelatedHolders;
import dev.penstock.operator.state.SourceChange;
import org.jspecify.annotations.Nullable;

/** What no barrier has stored about a junction's inputs. Immutable. */
@FunctionalInterface
public interface InputLineage {
  /** The lineage of inputs that never change. */
  InputLineage NONE = (_, _) -> null;

  /**
   * Returns the change, possibly a future one, that gives the node another partition count, or that
   * has removed its keyed relay. A replay stores none, and neither did release 0.4.0.
   */
  @Nullable SourceChange findRepartitioning(long nodeKey, boolean isRekeyed);

  default UnrelatedHolders getUnrelatedHolders() {
    return UnrelatedHolders.NONE;
  }
}
