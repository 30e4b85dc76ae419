package dev.penstock.connectors.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageFilterTest {
  private static final byte[] PAYLOAD = {1};

  private long[] storedHashes = {};
  private MessageFilter filter = new MessageFilter(storedHashes);

  @Test
  void dropsAsManyRedeliveriesAsABrokerMayHaveInFlight() {
    assertThat(countNewMessages(1, 60_000, false)).isEqualTo(60_000);
    restartFilter();
    assertThat(countNewMessages(1, 60_001, true)).isEqualTo(1);
  }

  @Test
  void forgetsThePacketIdsOfAnEndedSession() {
    countNewMessages(1, 100, false);
    restartFilter();
    filter.endSession();
    countNewMessages(1, 10, false);
    restartFilter();
    assertThat(countNewMessages(10, 50, true)).isEqualTo(40);
  }

  @Test
  void matchesAHashWithoutAPacketIdOnceAndOnlyUntilANewMessageIsStored() {
    UUID hash = new IdentityHasher(Schema.of(), List.of(), null).hashMessage("topic", PAYLOAD);
    storedHashes = new long[] {hash.getMostSignificantBits(), hash.getLeastSignificantBits()};
    restartFilter();
    assertThat(countNewMessages(1, 5, true)).isEqualTo(4);
    restartFilter();
    assertThat(countNewMessages(6, 10, true)).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void dropsNothingWhileTheBrokerReusesPacketIds(int cycleLength) {
    countNewMessages(1, cycleLength, false);
    countNewMessages(1, cycleLength, false);
    restartFilter();
    assertThat(filter.isAppended("topic", PAYLOAD, new PacketHeader(1, true, 0))).isFalse();
    restartFilter();
    assertThat(countNewMessages(1, cycleLength, true)).isEqualTo(cycleLength);

    countNewMessages(cycleLength + 1, 65_535, false);
    countNewMessages(1, 100, false);
    restartFilter();
    assertThat(countNewMessages(91, 100, true)).isZero();
  }

  private long countNewMessages(int firstPacketId, int lastPacketId, boolean isDuplicate) {
    return IntStream.rangeClosed(firstPacketId, lastPacketId)
        .filter(id -> filter.addMessage("topic", PAYLOAD, new PacketHeader(id, isDuplicate, 0)))
        .count();
  }

  private void restartFilter() {
    storedHashes =
        LongStream.concat(LongStream.of(storedHashes), LongStream.of(filter.copyPendingHashes()))
            .toArray();
    filter = new MessageFilter(storedHashes);
  }
}
