package dev.penstock.engine.protocol;

import dev.penstock.core.data.HeldTimes;
import dev.penstock.operator.Outage;
import dev.penstock.slice.StreamBarrier;
import java.util.List;

/** The protocol between the servers that run the partitions of the keyed relay {@code nodeKey}. */
public sealed interface ShuffleMessage {
  long nodeKey();

  /** The encoded rows of one step of an input, for all partitions on the receiving server. */
  record Frame(long nodeKey, Header header, byte[] records) implements ShuffleMessage {}

  /**
   * Tells a sender which of its frames are committed in all their partitions. Any part of a refused
   * frame may have been appended.
   */
  record Answer(long nodeKey, List<Long> committedIds, List<Long> refusedIds)
      implements ShuffleMessage {}

  /**
   * The state of the sender's partitions.
   *
   * @param barriers those at which their lanes wait, unless an earlier message had them
   * @param needsReply whether the sender may have missed the receiver's messages
   */
  record Statuses(
      long nodeKey, List<Status> statuses, List<StreamBarrier> barriers, boolean needsReply)
      implements ShuffleMessage {}

  /** Asks for a later {@link Status#timeNanos}, as {@link LogRequest.RequestHeartbeat} does. */
  record TimeRequest(long nodeKey, boolean releasesHeldRows) implements ShuffleMessage {}

  /**
   * Describes a {@link Frame}.
   *
   * @param inputId the input partition
   * @param basePosition a row's position in the input, minus its origin row
   * @param endPosition the position of the step
   * @param minRevision a partition refuses the rows until its stream has this barrier
   * @param gapNanos the latest ingest time of the rows that a discard may have dropped, or 0
   * @param heldRevision the revision of rows that a sort has held across a barrier, or 0
   * @param indexes the receiving partitions
   * @param previousPositions for each of them, the input position that it must have reached
   */
  record Header(
      long frameId,
      long inputId,
      long basePosition,
      long endPosition,
      long minRevision,
      long gapNanos,
      long heldRevision,
      long[] indexes,
      long[] previousPositions) {}

  /**
   * The state of one partition, and of the lanes of its task.
   *
   * @param readyRevision its lanes have no uncommitted row that must precede this barrier
   * @param committedRevision the latest committed barrier of its stream
   * @param hasRecords whether it or one of its inputs has had records
   * @param timeNanos the ingest time up to which the rows of its lanes are committed
   * @param floorNanos a time that the partitions of all its lanes have committed
   * @param heldTimes those of its lanes, including the rows that are not committed
   * @param oldestHeldRevision no uncommitted row of its lanes has a lower revision in the stream
   * @param clockSteps the latest ones that its lanes have read
   */
  record Status(
      int index,
      long generation,
      long readyRevision,
      long committedRevision,
      long activeRevision,
      boolean hasRecords,
      long timeNanos,
      long floorNanos,
      HeldTimes heldTimes,
      long oldestHeldRevision,
      List<Outage> clockSteps) {}
}
