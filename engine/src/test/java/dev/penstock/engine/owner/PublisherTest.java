package dev.penstock.engine.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.entry.EntryBody;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.feed.FeedBudget;
import dev.penstock.engine.feed.FeedReader;
import dev.penstock.engine.feed.Feeds;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.state.LogState;
import dev.penstock.runtime.EventLoop;
import dev.penstock.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PublisherTest {
  private static final long LOG_ID = ReleasedLogs.LOG_ID;
  private static final long PARTITION_ID = 2;
  private static final String SERVER = "server";

  private final List<LogRequest> requests = new ArrayList<>();

  @Test
  void reportsAGapToAReaderBehindAReleasedHead() {
    assertThat(readReleasedLog(0).hasGap()).isTrue();
  }

  @Test
  void reportsNoGapToAReaderAtAReleasedHead() {
    FeedReader reader = readReleasedLog(1);
    assertThat(reader.hasGap()).isFalse();
    assertThat(reader.isCaughtUp()).isTrue();
  }

  /** Subscribes after {@code position} to a log that has released its positions 0 and 1. */
  private FeedReader readReleasedLog(long position) {
    EventLoop loop = ReleasedLogs.startLoop(new Simulation(1));
    LogWriter writer = new LogWriter(ReleasedLogs.createLog(), new LogState(), null, _ -> {});
    for (int i = 0; i < 2; i++) {
      writer.appendRecords(new Origin(PARTITION_ID, 0, 1, 0), i, 0, EntryBody.EMPTY, List.of());
    }
    LogLinks links = new LogLinks(loop, (_, _, request) -> requests.add(request));
    links.setPrimary(LOG_ID, SERVER);
    FeedReader reader =
        new Feeds(links, EngineLimits.DEFAULT)
            .openReader(
                LOG_ID,
                PARTITION_ID,
                new Mark(position, 1, 0, 0, 0, 0),
                new FeedBudget.Borrower(1, null),
                () -> {});
    assertThat(reader.peek()).isNull();
    new Publisher(
            loop,
            writer,
            new LargeEntryPacer(loop),
            () -> Long.MAX_VALUE,
            SERVER,
            (server, _, response) -> links.onResponse(server, response))
        .subscribe(SERVER, (LogRequest.Subscribe) requests.getLast());
    return reader;
  }
}
