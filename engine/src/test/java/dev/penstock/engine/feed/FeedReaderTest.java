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
import dev.penstock.slice.Barrier;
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

  @Test
  void fetchesNoBarrierAgainAfterReleasingItsLoan() {
    LogLinks links = createLinks(createShards(1).getFirst());
    Feeds feeds = new Feeds(links, LIMITS);
    List<FeedReader> readers = new ArrayList<>();
    for (long partitionId = 1; partitionId <= 2; partitionId++) {
      FeedReader reader =
          feeds.openReader(
              LOG_ID, partitionId, createMark(0), new FeedBudget.Borrower(1, null), () -> {});
      assertThat(reader.peek()).isNull();
      sendResponse(links, 0, List.of(), 1, 2 * LIMITS.subscriptionWindowBytes());
      reader.requestLargeEntry();
      sendResponse(links, 1, List.of(encodeEntry(1, new Barrier(2, 1, null, List.of()))), 1, 0);
      assertThat(reader.peek()).isNotNull();
      reader.releaseLoan();
      readers.add(reader);
    }
    assertThat(feeds.getBudget().isExhausted()).isFalse();

    // The second barrier has evicted the first from the buffer.
    FeedReader first = readers.getFirst();
    FeedEntry barrier = first.peek();

    assertThat(barrier).isNotNull();
    assertThat(subscriptions).hasSize(2);
    first.advance(barrier);
    assertThat(first.peek()).isNull();
    assertThat(subscriptions).hasSize(3);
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
            .mapToObj(position -> encodeEntry(position, null))
            .toList();
    sendResponse(links, 0, payloads, lastPosition, 0);
  }

  private void sendResponse(
      LogLinks links, long sequence, List<byte[]> payloads, long headPosition, int requiredBytes) {
    long subscriptionId = subscriptions.getLast().subscriptionId();
    links.onResponse(
        PRIMARY,
        new LogResponse.Entries(
            LOG_ID, subscriptionId, sequence, payloads, 1, headPosition, false, 0, requiredBytes));
  }

  private static byte[] encodeEntry(long position, Barrier barrier) {
    StreamHeader header =
        new StreamHeader(new Origin(PARTITION_ID, 0, 1, 0), position - 1, createMark(position));
    return EntryFormat.encode(1, header, barrier, EntryBody.EMPTY, List.of());
  }

  private static Mark createMark(long position) {
    return new Mark(position, position + 1, 0, 0, 0, 0);
  }
}
