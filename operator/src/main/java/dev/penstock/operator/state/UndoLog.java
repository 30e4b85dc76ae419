package dev.penstock.operator.state;

import java.util.ArrayList;
import java.util.List;

/** The inverse of each write to a store, while it is enabled. Not thread-safe. */
final class UndoLog {
  private final List<Runnable> inverses = new ArrayList<>();
  private boolean isEnabled;

  boolean isEnabled() {
    return isEnabled;
  }

  void enable() {
    isEnabled = true;
  }

  void addInverse(Runnable inverse) {
    inverses.add(inverse);
  }

  void rollBack() {
    inverses.reversed().forEach(Runnable::run);
  }

  void disable() {
    isEnabled = false;
    inverses.clear();
  }
}
