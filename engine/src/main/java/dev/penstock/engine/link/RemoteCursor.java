package dev.penstock.engine.link;

import dev.penstock.engine.api.Claim;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.slice.CursorKey;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A task's handle on one cursor in one log. {@code onChange} runs when an answer arrives. */
public final class RemoteCursor implements LogLink.Participant {
  private enum Phase {
    OPENING,
    OPEN,
    FINISHING,
    WATCHING,
    FINISHED
  }

  private static final long MIN_EARLY_ADVANCE_BYTES = 16 << 10;

  /** Progress of this fraction of the log's {@code maxBacklog} is sent at once. */
  private static final int URGENT_ADVANCE_DIVISOR = 4;

  private final LogLink link;
  private final CursorKey key;
  private final long generation;
  private final Runnable onChange;
  private Phase phase;
  private @Nullable Mark mark;
  private long sentByteCount;
  private boolean isQueued;
  private long committedPosition = -1;
  private boolean isReadingPosition;
  private long delayNanos;
  private Runnable onLogFull = () -> {};

  /**
   * The byte count of the opening mark, or of the last one for which {@link #deferAdvance} was
   * true.
   */
  private long releasedByteCount;

  private RemoteCursor(
      LogLink link, CursorKey key, long generation, Phase phase, Runnable onChange) {
    this.link = link;
    this.key = key;
    this.generation = generation;
    this.phase = phase;
    this.onChange = onChange;
    link.join(key, this);
    resend();
  }

  /** Asks the log where the cursor stands. */
  public static RemoteCursor open(LogLink link, CursorKey key, long generation, Runnable onChange) {
    return new RemoteCursor(link, key, generation, Phase.OPENING, onChange);
  }

  /** Takes over a cursor whose opening barrier the task has just read from the log. */
  public static RemoteCursor adopt(
      LogLink link, CursorKey key, long generation, Runnable onChange) {
    return new RemoteCursor(link, key, generation, Phase.OPEN, onChange);
  }

  /** Waits for another task's cursor to finish. */
  public static RemoteCursor watch(LogLink link, CursorKey key, Runnable onChange) {
    return new RemoteCursor(link, key, 0, Phase.WATCHING, onChange);
  }

  /** Returns the last mark that the log reported or the task committed. */
  public @Nullable Mark getMark() {
    return mark;
  }

  /**
   * Returns a position up to which the log has committed the cursor, or -1, and requests a newer
   * one for the next call.
   */
  public long pollCommittedPosition() {
    if (!isReadingPosition && phase == Phase.OPEN) {
      isReadingPosition = true;
      link.send(new LogRequest.ReadCursor(link.getLogId(), key));
    }
    return committedPosition;
  }

  /** Returns whether the task may still have work in flight on the cursor's segment. */
  public boolean isOpen() {
    return phase == Phase.OPEN;
  }

  Claim createClaim() {
    return new Claim(key, generation);
  }

  public boolean isFinished() {
    return phase == Phase.FINISHED;
  }

  /**
   * Commits, eventually, that the task has finished everything up to {@code newMark}. The log
   * counts unsent progress as backlog, so that stays well below its limit.
   */
  public void advance(Mark newMark) {
    mark = newMark;
    long maxBacklogBytes = link.getMaxBacklogBytes();
    if (maxBacklogBytes > 0
        && newMark.byteCount() - sentByteCount > maxBacklogBytes / URGENT_ADVANCE_DIVISOR) {
      link.send(new LogRequest.AdvanceCursors(link.getLogId(), List.of(createAdvance(newMark))));
    } else if (!isQueued) {
      isQueued = true;
      link.getLinks().queueAdvance(this);
    }
  }

  /**
   * Returns the queued advance, or null if it has made little progress and {@code isDue} is false.
   */
  LogRequest.@Nullable Advance takeAdvance(boolean isDue) {
    Mark current = Objects.requireNonNull(mark);
    if (!isDue && current.byteCount() - sentByteCount < MIN_EARLY_ADVANCE_BYTES) {
      return null;
    }
    isQueued = false;
    return createAdvance(current);
  }

  /**
   * Tells the log that the task holds the records up to {@code readMark} for {@code newDelayNanos}
   * on purpose. Returns true, once for each such range, if they occupy so much of the log's limit
   * that the task should deliver them now. {@code onLogFull} runs whenever the log reports that it
   * is full while this cursor retains entries.
   */
  public boolean deferAdvance(Mark readMark, long newDelayNanos, Runnable onLogFull) {
    this.onLogFull = onLogFull;
    if (delayNanos == 0 && mark == null) {
      // An adopted cursor starts at the barrier that the task has just read.
      releasedByteCount = readMark.byteCount();
    }
    if (delayNanos != newDelayNanos) {
      delayNanos = newDelayNanos;
      declareDelay();
    }
    long heldBytes =
        readMark.byteCount() - Math.max(releasedByteCount, mark == null ? 0 : mark.byteCount());
    long maxBacklogBytes = link.getMaxBacklogBytes();
    if (maxBacklogBytes == 0 || heldBytes <= maxBacklogBytes / URGENT_ADVANCE_DIVISOR) {
      return false;
    }
    releasedByteCount = readMark.byteCount();
    return true;
  }

  private void declareDelay() {
    if (delayNanos > 0) {
      link.send(new LogRequest.DeclareDelay(link.getLogId(), key, delayNanos));
    }
  }

  private LogRequest.Advance createAdvance(Mark current) {
    sentByteCount = current.byteCount();
    return new LogRequest.Advance(key, generation, current);
  }

  public long getLogId() {
    return link.getLogId();
  }

  LogLink getLink() {
    return link;
  }

  /** Commits that the task has finished the whole segment. */
  public void finish() {
    if (phase != Phase.FINISHED) {
      phase = Phase.FINISHING;
      resend();
    }
  }

  public void close() {
    link.leave(key, this);
  }

  @Override
  public void resend() {
    isReadingPosition = false;
    switch (phase) {
      case OPENING -> link.send(new LogRequest.OpenCursor(link.getLogId(), key, generation));
      case FINISHING -> link.send(new LogRequest.FinishCursor(link.getLogId(), key, generation));
      case WATCHING -> link.send(new LogRequest.WatchCursor(link.getLogId(), key));
      case OPEN -> {
        declareDelay();
        if (mark != null) {
          advance(mark);
        }
      }
      case FINISHED -> {}
    }
  }

  @Override
  public void onResponse(LogResponse response) {
    if (response instanceof LogResponse.AdvanceRequested) {
      onLogFull.run();
      return;
    }
    if (response instanceof LogResponse.CursorPosition committed) {
      isReadingPosition = false;
      committedPosition = committed.position();
      return;
    }
    Mark reported = ((LogResponse.CursorStatus) response).mark();
    if (reported == null) {
      phase = Phase.FINISHED;
      onChange.run();
    } else if (phase == Phase.OPENING) {
      phase = Phase.OPEN;
      mark = reported;
      onChange.run();
    }
  }
}
