package dev.penstock.operator.expression;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets a thread evaluate the macros of one batch in several short turns. A turn that has done its
 * share of work is aborted, and the next one repeats it with the results so far. Results are keyed
 * by their operands, so the output never depends on where turns end. Confined to one thread.
 */
public final class MacroCache {
  private static final long MAX_TURN_OPERATION_COUNT = 50_000;

  /** Repeating a smaller evaluation costs about as much as caching it. */
  private static final long MIN_CACHED_OPERATION_COUNT = 32;

  /** Beyond this size, a turn runs to the end of the batch. */
  private static final long MAX_CACHED_BYTES = 32 << 20;

  private static final long VALUE_OVERHEAD_BYTES = 64;
  private static final ScopedValue<MacroCache> CURRENT = ScopedValue.newInstance();

  private final Map<Key, Object> results = new HashMap<>();
  private long cachedBytes;
  private long turnOperationCount;

  record Key(InterpretedExpression expression, Map<String, Object> operands) {}

  /** Aborts a turn. It has no stack trace, because it is an expected outcome. */
  private static final class TurnEndedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    TurnEndedException() {
      super("A turn exceeds maxOperationCount=" + MAX_TURN_OPERATION_COUNT, null, false, false);
    }
  }

  /**
   * Returns false if {@code turn} was aborted. It must have no effect before its last evaluation.
   */
  public boolean runTurn(Runnable turn) {
    turnOperationCount = 0;
    try {
      ScopedValue.where(CURRENT, this).run(turn);
      return true;
    } catch (TurnEndedException _) {
      return false;
    }
  }

  /** Returns the cache of the turn that runs on this thread, if any. */
  static @Nullable MacroCache findCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  /**
   * Returns the cached result, or null if the turn may compute it. Otherwise it aborts the turn.
   */
  @Nullable Object findResult(Key key) {
    Object result = results.get(key);
    if (result == null
        && turnOperationCount > MAX_TURN_OPERATION_COUNT
        && cachedBytes <= MAX_CACHED_BYTES) {
      throw new TurnEndedException();
    }
    return result;
  }

  void putResult(Key key, Object result, long operationCount) {
    if (operationCount >= MIN_CACHED_OPERATION_COUNT && cachedBytes <= MAX_CACHED_BYTES) {
      results.put(key, result);
      turnOperationCount += operationCount;
      cachedBytes += estimateBytes(key.operands().values()) + estimateBytes(result);
    }
  }

  private static long estimateBytes(Object value) {
    return VALUE_OVERHEAD_BYTES
        + (value instanceof Collection<?> list
            ? list.stream().mapToLong(MacroCache::estimateBytes).sum()
            : CelValues.getLength(value));
  }
}
