package dev.penstock.engine.protocol;

import dev.penstock.engine.entry.Mark;
import dev.penstock.slice.CursorKey;
import java.util.List;

/** How far the emitters that have moved from the sender to the receiver have delivered. */
public record TaskHandover(List<StoppedTask> tasks) {
  /** A task that has stopped in {@code generation}. */
  public record StoppedTask(long taskId, long generation, List<CursorMark> marks) {}

  /** The sink has acknowledged everything up to {@code mark} of one cursor in one log. */
  public record CursorMark(long logId, CursorKey key, Mark mark) {}
}
