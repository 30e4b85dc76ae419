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
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.engine.state.LogState;
import dev.penstock.log.ReplicatedLog;
import dev.penstock.runtime.EventLoop;
import dev.penstock.simulation.Simulation;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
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

  @Test
  @SuppressWarnings("unchecked")
  void readsTheBacklogOfManyPartitionsAboutTwice() {
    int partitionCount = 50;
    int entryCount = 5000;
    Simulation simulation = new Simulation(1);
    EventLoop loop = ReleasedLogs.startLoop(simulation);
    List<byte[]> payloads = new ArrayList<>();
    List<byte[]> readPayloads = new ArrayList<>();
    InvocationHandler handler =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getLogId", "getGeneration" -> LOG_ID;
              case "getReleaseOffset" -> 0L;
              case "findUnreleasedOffset" -> arguments[0];
              case "getEndOffset", "getCommitOffset" -> (long) payloads.size();
              case "append" -> {
                payloads.add(Arrays.copyOf((byte[]) arguments[0], 4096));
                yield payloads.size() - 1L;
              }
              case "read" -> {
                List<byte[]> page =
                    payloads.stream()
                        .skip((long) arguments[0])
                        .limit(Math.max(1, (int) arguments[1] / 4096))
                        .toList();
                readPayloads.addAll(page);
                loop.execute(() -> ((Consumer<List<byte[]>>) arguments[2]).accept(page));
                yield null;
              }
              default -> throw new UnsupportedOperationException(method.getName());
            };
    Object log =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ReplicatedLog.class}, handler);
    LogWriter writer = new LogWriter((ReplicatedLog) log, new LogState(), null, _ -> {});
    for (int i = 0; i < entryCount; i++) {
      writer.appendRecords(
          new Origin(PARTITION_ID + i % partitionCount, 0, 1, 0), i, 0, EntryBody.EMPTY, List.of());
    }
    List<byte[]> sentPayloads = new ArrayList<>();
    Publisher publisher =
        new Publisher(
            loop,
            writer,
            new LargeEntryPacer(loop),
            () -> Long.MAX_VALUE,
            SERVER,
            (_, _, response) -> sentPayloads.addAll(((LogResponse.Entries) response).payloads()));

    for (int i = 0; i < partitionCount; i++) {
      publisher.subscribe(
          SERVER, new LogRequest.Subscribe(LOG_ID, i, PARTITION_ID + i, 0, 1 << 20, true));
    }
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(sentPayloads.size()).isEqualTo(entryCount);
    assertThat(Set.copyOf(sentPayloads).size()).isEqualTo(entryCount);
    assertThat(readPayloads.size()).isLessThan(3 * entryCount);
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
