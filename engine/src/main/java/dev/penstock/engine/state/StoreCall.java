package dev.penstock.engine.state;

import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.UndoLog;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A store task that computes a value, and whose writes a deposed primary undoes. */
public final class StoreCall<T> implements StoreTasks.Task {
  private final StateStore store;
  private final Function<StateStore, T> call;
  private final Consumer<T> onResult;
  private final Runnable onUndone;
  private final UndoLog undoLog = new UndoLog(0);
  private @Nullable T result;

  public StoreCall(
      StateStore store, Function<StateStore, T> call, Consumer<T> onResult, Runnable onUndone) {
    this.onUndone = onUndone;
    this.store = store;
    this.call = call;
    this.onResult = onResult;
  }

  @Override
  public void run() {
    result = store.runWithUndoLog(undoLog, () -> call.apply(store));
  }

  @Override
  public void finish() {
    onResult.accept(Objects.requireNonNull(result));
  }

  @Override
  public void undo() {
    undoLog.rollBack();
    onUndone.run();
  }
}
