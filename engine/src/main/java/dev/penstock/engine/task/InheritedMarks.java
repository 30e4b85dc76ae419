package dev.penstock.engine.task;

import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.protocol.TaskHandover.CursorMark;
import dev.penstock.slice.CursorKey;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The marks that a moved task receives from its previous generation. */
final class InheritedMarks {
  private record Key(long logId, CursorKey cursor) {}

  private final Map<Key, Mark> marks = new HashMap<>();
  private final Set<Runnable> waiters = new LinkedHashSet<>();
  private boolean isPending;

  InheritedMarks(boolean isPending) {
    this.isPending = isPending;
  }

  /** Returns whether the marks are still awaited. If so, {@code onComplete} runs later. */
  boolean waitIfPending(Runnable onComplete) {
    if (isPending) {
      waiters.add(onComplete);
    }
    return isPending;
  }

  /** Ends the wait. Only the first call has an effect. */
  void complete(List<CursorMark> received) {
    if (isPending) {
      isPending = false;
      received.forEach(mark -> marks.put(new Key(mark.logId(), mark.key()), mark.mark()));
      waiters.forEach(Runnable::run);
      waiters.clear();
    }
  }

  @Nullable Mark findMark(long logId, CursorKey cursor) {
    return marks.get(new Key(logId, cursor));
  }
}
