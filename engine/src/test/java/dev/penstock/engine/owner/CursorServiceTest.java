package dev.penstock.engine.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.api.Claim;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.LogRecovery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node has two segments in one log, and its task changes from generation 1 to 2. */
class CursorServiceTest {
  private static final long LOG_ID = ReleasedLogs.LOG_ID;
  private static final CursorKey FIRST = new CursorKey(7, LOG_ID, 1);
  private static final CursorKey SECOND = new CursorKey(7, LOG_ID, 2);
  private static final Mark ADVANCED = new Mark(5, 6, 0, 0, 0, 0);

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = ReleasedLogs.startLoop(simulation);
  private final LogWriter writer =
      new LogWriter(ReleasedLogs.createLog(), new LogState(), null, _ -> {});
  private final List<LogResponse> responses = new ArrayList<>();

  @BeforeEach
  void openSegments() {
    long ownerKey = FlowNode.getNodeKey(LOG_ID);
    Barrier.FlowChange change =
        new Barrier.FlowChange(7, "signature", List.of(ownerKey), List.of(), false);
    for (long revision = 1; revision <= 2; revision++) {
      writer.appendBarrier(
          new Origin(LOG_ID, 0, revision, 0),
          10 * (revision - 1),
          new Barrier(revision, ownerKey, null, List.of(change)),
          List.of());
    }
  }

  @Test
  void refusesTheFormerGenerationOnEverySegmentAfterAFailoverOfTheLog() {
    createService().openCursor("new", new LogRequest.OpenCursor(LOG_ID, FIRST, 2));
    simulation.runFor(Duration.ofSeconds(1));
    Mark mark = writer.getState().getCursors().find(FIRST).mark();
    assertThat(responses).containsExactly(new LogResponse.CursorStatus(LOG_ID, FIRST, mark));

    CursorService successor = createService();
    advanceFirstCursor(successor);
    successor.finishCursor("old", new LogRequest.FinishCursor(LOG_ID, SECOND, 1));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(writer.getState().getCursors().find(FIRST).mark()).isEqualTo(mark);
    assertThat(writer.getState().getCursors().find(SECOND)).isNotNull();
  }

  @Test
  void reportsTheFormerGenerationsQueuedUpdatesToTheNewOne() {
    CursorService service = createService();
    advanceFirstCursor(service);
    service.finishCursor("old", new LogRequest.FinishCursor(LOG_ID, SECOND, 1));
    service.openCursor("new", new LogRequest.OpenCursor(LOG_ID, FIRST, 2));
    service.openCursor("new", new LogRequest.OpenCursor(LOG_ID, SECOND, 2));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(responses)
        .containsExactly(
            new LogResponse.CursorStatus(LOG_ID, FIRST, ADVANCED),
            new LogResponse.CursorStatus(LOG_ID, SECOND, null));
  }

  @Test
  void keepsAQueuedMarkWhenAnOlderOneFollows() {
    CursorService service = createService();
    advanceFirstCursor(service);
    service.advanceCursors(
        new LogRequest.AdvanceCursors(
            LOG_ID, List.of(new LogRequest.Advance(FIRST, 1, new Mark(4, 5, 0, 0, 0, 0)))));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(writer.getState().getCursors().find(FIRST).mark()).isEqualTo(ADVANCED);
  }

  @Test
  void refusesAClaimBeforeItsBarrierFromAGenerationThatPrecedesALoss() {
    LogRecovery recovery =
        new LogRecovery(
            1, 3, List.of(LOG_ID), List.of(), List.of(new LogRecovery.Consumer(7, List.of(2L))));
    CursorService service =
        new CursorService(
            loop,
            new LogWriter(ReleasedLogs.createLog(), new LogState(), recovery, _ -> {}),
            (_, _, response) -> responses.add(response));

    assertThat(service.isClaimValid(new Claim(FIRST, 1))).isFalse();
    assertThat(service.isClaimValid(new Claim(FIRST, 2))).isTrue();
  }

  private static void advanceFirstCursor(CursorService service) {
    service.advanceCursors(
        new LogRequest.AdvanceCursors(LOG_ID, List.of(new LogRequest.Advance(FIRST, 1, ADVANCED))));
  }

  /** A service has only the log's state, as after a failover. */
  private CursorService createService() {
    return new CursorService(loop, writer, (_, _, response) -> responses.add(response));
  }
}
