package dev.penstock.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PredecessorWatchesTest {
  private static final long INGESTOR_KEY = 4096;

  /** An item without segments watches no log. */
  private final PredecessorWatches watches = new PredecessorWatches(null);

  @Test
  void wakesALaneAfterOneOfItsTwoGatesHasClosed() {
    SliceItem.Predecessors incomplete = createItem(List.of(INGESTOR_KEY));
    watches.putItem(incomplete);
    AtomicBoolean isWoken = new AtomicBoolean();
    Runnable wakeLane = () -> isWoken.set(true);
    PredecessorWatches.Watch first = watches.addWaiter(incomplete.getKey(), INGESTOR_KEY, wakeLane);
    PredecessorWatches.Watch second =
        watches.addWaiter(incomplete.getKey(), INGESTOR_KEY, wakeLane);

    first.removeWaiter(wakeLane);
    watches.putItem(createItem(List.of()));

    assertThat(isWoken).isTrue();
    assertThat(second.isFinished()).isTrue();
  }

  private static SliceItem.Predecessors createItem(List<Long> incompletePartitionIds) {
    return new SliceItem.Predecessors(
        "sink", INGESTOR_KEY, 2, 1, List.of(), incompletePartitionIds);
  }
}
