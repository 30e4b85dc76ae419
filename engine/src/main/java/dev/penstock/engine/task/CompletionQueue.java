package dev.penstock.engine.task;

import dev.penstock.engine.entry.Mark;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Commits a lane's cursors in step order, although its steps may complete in any order. */
final class CompletionQueue {
  /** A step in flight. Running it marks the step complete. */
  final class Completion implements Runnable {
    private final SegmentCursors cursors;
    private Mark @Nullable [] marks;
    private boolean isComplete;

    private Completion(SegmentCursors cursors) {
      this.cursors = cursors;
    }

    @Override
    public void run() {
      isComplete = true;
      commitCompleted();
    }
  }

  private final ArrayDeque<Completion> inFlight = new ArrayDeque<>();
  private @Nullable Runnable onEmpty;

  /** Returns the callback for a step that is about to be processed. */
  Completion create(SegmentCursors cursors) {
    return new Completion(cursors);
  }

  /**
   * Adds a processed step.
   *
   * @param marks the input marks after the step; null if it ends the segment, and empty if the
   *     cursors must stay
   * @param isPending false if the step's callback will not run
   */
  void add(Completion completion, Mark @Nullable [] marks, boolean isPending) {
    completion.marks = marks;
    completion.isComplete |= !isPending;
    if (marks == null) {
      addSegmentEnd(completion);
      return;
    }
    Completion last = inFlight.peekLast();
    if (completion.isComplete && last == null) {
      completion.cursors.commit(marks);
    } else if (completion.isComplete && last != null && last.cursors.equals(completion.cursors)) {
      last.marks = marks.length == 0 ? last.marks : marks;
    } else {
      inFlight.add(completion);
    }
  }

  /** Returns whether no step is in flight. Otherwise {@code wakeLane} runs once that is so. */
  boolean awaitEmpty(Runnable wakeLane) {
    onEmpty = inFlight.isEmpty() ? null : wakeLane;
    return inFlight.isEmpty();
  }

  void clear() {
    inFlight.clear();
  }

  /** The steps of a later segment that overlaps can be waiting for this one to finish. */
  private void addSegmentEnd(Completion end) {
    long openRevision = end.cursors.getKey().openRevision();
    Predicate<Completion> isLater = step -> step.cursors.getKey().openRevision() > openRevision;
    List<Completion> laterSteps = inFlight.stream().filter(isLater).toList();
    inFlight.removeIf(isLater);
    inFlight.add(end);
    inFlight.addAll(laterSteps);
    commitCompleted();
  }

  private void commitCompleted() {
    while (!inFlight.isEmpty() && inFlight.getFirst().isComplete) {
      Completion completion = inFlight.remove();
      completion.cursors.commit(completion.marks);
    }
    if (onEmpty != null && inFlight.isEmpty()) {
      onEmpty.run();
      onEmpty = null;
    }
  }
}
