package dev.penstock.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.link.RemoteCursor;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.CursorKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompletionQueueTest {
  private static final long PARTITION_ID = 4096;

  private final CompletionQueue queue = new CompletionQueue();

  /** At a shared sink, the later segment's rows can be waiting for that end. */
  @Test
  void finishesASegmentAfterItsOwnRowsAndBeforeThoseOfALaterOne() {
    SimulatedServer server = new Simulation(1).addServer("emitter", _ -> {});
    server.start();
    server.createShards(1);
    LogLinks links = new LogLinks(server.getShards().getFirst(), (_, _, _) -> {});
    SegmentCursors older = createCursors(links, 1);
    CompletionQueue.Completion olderRows = queue.create(older);
    queue.add(olderRows, new Mark[0], true);
    queue.add(queue.create(createCursors(links, 2)), new Mark[0], true);

    queue.add(queue.create(older), null, false);

    assertThat(older.getCursor(0).isOpen()).isTrue();
    olderRows.run();
    assertThat(older.getCursor(0).isOpen()).isFalse();
  }

  private static SegmentCursors createCursors(LogLinks links, long openRevision) {
    CursorKey key = new CursorKey(1, PARTITION_ID, openRevision);
    return new SegmentCursors(
        key, List.of(RemoteCursor.adopt(links.getLink(PARTITION_ID), key, 1, () -> {})));
  }
}
