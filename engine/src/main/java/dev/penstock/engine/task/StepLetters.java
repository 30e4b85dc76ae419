package dev.penstock.engine.task;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.protocol.LogRequest.LetterGroup;
import dev.penstock.engine.protocol.LogRequest.LetterSource;
import java.util.List;

/**
 * Gives the dead letters of one step what their log needs to recognize a repetition. It retains
 * none of the step's rows.
 *
 * @param isRepeatable whether every repetition has exactly the step's rows at {@code position}
 */
record StepLetters(SegmentCursors cursors, long position, boolean isRepeatable) {
  /** For failures that a repetition reproduces, and that the task writes in order of position. */
  LetterGroup createGroup(long streamId, List<RecordFailure> failures) {
    return isRepeatable
        ? new LetterGroup(
            streamId, position, failures, 0, true, new LetterSource(cursors.getKey(), position, -1))
        : createUnorderedGroup(streamId, failures);
  }

  /** For failures that only their content identifies. */
  LetterGroup createUnorderedGroup(long streamId, List<RecordFailure> failures) {
    return new LetterGroup(
        streamId,
        -1,
        failures,
        0,
        true,
        new LetterSource(cursors.getKey(), position, cursors.pollCommittedPosition()));
  }
}
