package dev.penstock.engine.shuffle;

import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.protocol.ShuffleMessage;
import dev.penstock.slice.StreamBarrier;
import java.util.Collection;

/** A partition of a keyed relay whose primary is this server. */
public interface ShuffleMember {
  ServingLog getLog();

  ShuffleMessage.Status getStatus();

  /** Returns the barriers at which its lanes wait. */
  Collection<StreamBarrier> getAwaitedBarriers();

  /** Returns whether its stream has space, and the barrier of {@code minRevision}. */
  boolean admitsRows(long minRevision);

  /** Takes note that a status or the barriers of the {@link ShuffleGroup} have changed. */
  void onGroupChanged();

  /** Asks the inputs of its lanes for their ingest time. */
  void requestTime(boolean releasesHeldRows);
}
