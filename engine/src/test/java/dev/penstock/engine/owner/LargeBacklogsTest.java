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
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One server reads many logs, each of which has a backlog of one large entry. */
class LargeBacklogsTest {
  private static final int ENTRY_BYTES = 3 << 20;
  private static final int LOG_COUNT = 60;
  private static final long PARTITION_ID = 1000;
  private static final String SERVER = "server";

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = ReleasedLogs.startLoop(simulation);
  private final Map<Long, Publisher> publishers = new HashMap<>();
  private final LogLinks links =
      new LogLinks(loop, (_, _, request) -> loop.execute(() -> handleRequest(request)));
  private final Feeds feeds = new Feeds(links, EngineLimits.DEFAULT);
  private final List<LogWriter> writers = new ArrayList<>();
  private long sentBytes;
  private Duration creditDelay = Duration.ZERO;

  @ParameterizedTest
  @ValueSource(ints = {1, LOG_COUNT})
  void boundsTheUnreadBytesAndPassesEveryEntryOnce(int taskCount) {
    List<FeedReader> readers =
        new ArrayList<>(
            IntStream.range(0, LOG_COUNT)
                .mapToObj(index -> openReader(index % taskCount, PARTITION_ID + index))
                .toList());
    for (int readCount = 0; readCount < LOG_COUNT; readCount++) {
      simulation.runFor(Duration.ofMillis(10));
      assertThat(sentBytes - (long) readCount * ENTRY_BYTES)
          .isLessThanOrEqualTo(EngineLimits.DEFAULT.sinkWindowBytes());
      FeedReader reader =
          readers.stream().filter(next -> next.peek() != null).findFirst().orElseThrow();
      reader.advance(reader.peek());
      readers.remove(reader);
    }
    assertThat(sentBytes).isEqualTo((long) LOG_COUNT * ENTRY_BYTES);
  }

  @Test
  void givesEveryInputToALaneWhileAStalledTaskHoldsItsShare() {
    IntStream.range(0, LOG_COUNT).forEach(index -> openReader(1, PARTITION_ID + index));
    simulation.runFor(Duration.ofMillis(10));
    List<FeedReader> inputs = List.of(openReader(2, PARTITION_ID), openReader(2, PARTITION_ID));
    simulation.runFor(Duration.ofMillis(10));
    assertThat(inputs).extracting(FeedReader::peek).doesNotContainNull();
    assertThat(sentBytes)
        .isLessThanOrEqualTo(EngineLimits.DEFAULT.retainedFeedBytes() + 2L * ENTRY_BYTES);
  }

  @Test
  void takesALoanFromABlockedTaskForOneThatWaits() {
    List<FeedReader> stalled =
        IntStream.range(0, LOG_COUNT).mapToObj(index -> openReader(index, PARTITION_ID)).toList();
    simulation.runFor(Duration.ofMillis(10));
    stalled.forEach(FeedReader::markBlocked);
    FeedReader healthy = openReader(LOG_COUNT, PARTITION_ID);
    simulation.runFor(Duration.ofMillis(10));
    assertThat(healthy.peek()).isNotNull();
  }

  @Test
  void fetchesALargeEntryThatIsInFlightAtTheIdleCheck() {
    FeedReader reader = openReader(1, PARTITION_ID);
    simulation.runFor(Duration.ofMillis(10));
    reader.advance(reader.peek());

    creditDelay = Duration.ofSeconds(3);
    Origin origin = new Origin(PARTITION_ID, 0, 1, 0);
    writers.getFirst().appendRecords(origin, 1, 0, EntryBody.EMPTY, List.of());
    publishers.values().forEach(Publisher::onCommit);
    // Other tasks exhaust the budget, so the idle check revokes the reader's loan.
    simulation.runFor(Duration.ofMillis(10));
    IntStream.range(2, LOG_COUNT).forEach(index -> openReader(index, PARTITION_ID));
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(sentBytes).isEqualTo((long) LOG_COUNT * ENTRY_BYTES);
  }

  /** Creates a log, and a reader that waits for its entry. */
  private FeedReader openReader(long taskId, long partitionId) {
    long logId = publishers.size() + 1L;
    LogWriter writer = new LogWriter(createLog(logId), new LogState(), null, _ -> {});
    writer.appendRecords(new Origin(partitionId, 0, 1, 0), 0, 0, EntryBody.EMPTY, List.of());
    writers.add(writer);
    publishers.put(
        logId,
        new Publisher(
            loop,
            writer,
            new LargeEntryPacer(loop),
            () -> Long.MAX_VALUE,
            SERVER,
            (server, _, response) -> {
              ((LogResponse.Entries) response)
                  .payloads()
                  .forEach(payload -> sentBytes += payload.length);
              loop.execute(() -> links.onResponse(server, response));
            }));
    links.setPrimary(logId, SERVER);
    FeedReader[] reader = new FeedReader[1];
    reader[0] =
        feeds.openReader(
            logId,
            partitionId,
            Mark.START,
            new FeedBudget.Borrower(taskId, null),
            () ->
                loop.execute(() -> {
                  if (reader[0].peek() == null) {
                    reader[0].requestLargeEntry();
                  }
                }));
    assertThat(reader[0].peek()).isNull();
    return reader[0];
  }

  private void handleRequest(LogRequest request) {
    Publisher publisher = publishers.get(request.logId());
    switch (request) {
      case LogRequest.Subscribe subscribe -> publisher.subscribe(SERVER, subscribe);
      case LogRequest.GrantCredit credit when creditDelay.isPositive() ->
          loop.schedule(creditDelay.toNanos(), () -> publisher.grantCredit(SERVER, credit));
      case LogRequest.GrantCredit credit -> publisher.grantCredit(SERVER, credit);
      case LogRequest.Unsubscribe unsubscribe -> publisher.unsubscribe(SERVER, unsubscribe);
      default -> throw new AssertionError("Unexpected request=" + request);
    }
  }

  /** Creates a log that pads its one entry to {@link #ENTRY_BYTES}. */
  @SuppressWarnings("unchecked")
  private static ReplicatedLog createLog(long logId) {
    List<byte[]> payloads = new ArrayList<>();
    return (ReplicatedLog)
        Proxy.newProxyInstance(
            LargeBacklogsTest.class.getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getLogId" -> logId;
                  case "getGeneration" -> 1L;
                  case "getReleaseOffset" -> 0L;
                  case "findUnreleasedOffset" -> arguments[0];
                  case "getEndOffset", "getCommitOffset" -> (long) payloads.size();
                  case "append" -> {
                    payloads.add(Arrays.copyOf((byte[]) arguments[0], ENTRY_BYTES));
                    yield 0L;
                  }
                  case "read" -> {
                    ((Consumer<List<byte[]>>) arguments[2])
                        .accept(payloads.stream().skip((long) arguments[0]).toList());
                    yield null;
                  }
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
