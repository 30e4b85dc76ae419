package dev.penstock.engine.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.ExecutionLimits;
import dev.penstock.engine.entry.EntryBody;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.SimulatedShard;
import dev.penstock.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FeedReaderTest {
  private static final long LOG_ID = 1;
  private static final long PARTITION_ID = 2;
  private static final String PRIMARY = "primary";

  /** Retains one entry that no subscription holds. */
  private static final EngineLimits LIMITS =
      new EngineLimits(1 << 20, 1, 1 << 20, 1 << 20, 1 << 20, 0, ExecutionLimits.DEFAULT);

  private final List<LogRequest.Subscribe> subscriptions = new ArrayList<>();

  @Test
  void readsTheEntriesOfASubscriptionThatCaughtUpWithAFullBuffer() {
    LogLinks links = createLinks(createShards(1).getFirst());
    Feeds feeds = new Feeds(links, LIMITS);
    FeedReader leading =
        feeds.openReader(
            LOG_ID, PARTITION_ID, createMark(5), new FeedBudget.Borrower(1, null), () -> {});
    FeedReader lagging =
        feeds.openReader(
            LOG_ID, PARTITION_ID, createMark(0), new FeedBudget.Borrower(2, null), () -> {});
    assertThat(leading.peek()).isNull();
    deliverEntries(links, 6, 6);
    assertThat(lagging.peek()).isNull();
    deliverEntries(links, 1, 6);

    List<Long> positions = new ArrayList<>();
    for (FeedEntry entry = lagging.peek(); entry != null; entry = lagging.peek()) {
      positions.add(entry.getPosition());
      lagging.advance(entry);
    }

    assertThat(positions).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
    assertThat(subscriptions).hasSize(2);
  }

  @Test
  void retainsEntriesForLaggingReadersWithinOneLimitForAllShards() {
    EngineLimits limits =
        new EngineLimits(1 << 20, 4000, 1 << 20, 1 << 20, 1 << 20, 0, ExecutionLimits.DEFAULT);
    List<Boolean> isRetained = new ArrayList<>();
    for (SimulatedShard shard : createShards(2)) {
      LogLinks links = createLinks(shard);
      Feeds feeds = new Feeds(links, limits);
      FeedReader leading =
          feeds.openReader(
              LOG_ID, PARTITION_ID, createMark(0), new FeedBudget.Borrower(1, null), () -> {});
      FeedReader lagging =
          feeds.openReader(
              LOG_ID, PARTITION_ID, createMark(0), new FeedBudget.Borrower(2, null), () -> {});
      assertThat(leading.peek()).isNull();
      deliverEntries(links, 1, 6);
      for (FeedEntry entry = leading.peek(); entry != null; entry = leading.peek()) {
        leading.advance(entry);
      }
      isRetained.add(lagging.peek() != null);
    }

    assertThat(isRetained).containsExactly(true, false);
  }

  static List<SimulatedShard> createShards(int shardCount) {
    SimulatedServer server = new Simulation(1).addServer("consumer", _ -> {});
    server.start();
    server.createShards(shardCount);
    return server.getShards();
  }

  private LogLinks createLinks(SimulatedShard shard) {
    LogLinks links =
        new LogLinks(
            shard,
            (_, _, request) -> {
              if (request instanceof LogRequest.Subscribe subscribe) {
                subscriptions.add(subscribe);
              }
            });
    links.setPrimary(LOG_ID, PRIMARY);
    return links;
  }

  /** Answers the latest subscription. */
  private void deliverEntries(LogLinks links, long firstPosition, long lastPosition) {
    List<byte[]> payloads =
        LongStream.rangeClosed(firstPosition, lastPosition)
            .mapToObj(FeedReaderTest::encodeEntry)
            .toList();
    long subscriptionId = subscriptions.getLast().subscriptionId();
    links.onResponse(
        PRIMARY,
        new LogResponse.Entries(LOG_ID, subscriptionId, 0, payloads, 1, lastPosition, false, 0, 0));
  }

  private static byte[] encodeEntry(long position) {
    StreamHeader header =
        new StreamHeader(new Origin(PARTITION_ID, 0, 1, 0), position - 1, createMark(position));
    return EntryFormat.encode(1, header, null, EntryBody.EMPTY, List.of());
  }

  private static Mark createMark(long position) {
    return new Mark(position, position + 1, 0, 0, 0, 0);
  }
}
