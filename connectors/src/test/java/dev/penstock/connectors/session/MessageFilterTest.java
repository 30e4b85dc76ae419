package dev.penstock.connectors.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MessageFilterTest {
  private static final byte[] PAYLOAD = {1};

  private long sessionId;
  private boolean hasDistinctPayloads;
  private long[] storedHashes = {};
  private MessageFilter filter = new MessageFilter(storedHashes, sessionId);

  /**
   * A run of whole hashes with the packet ids 7 and 8, of which the second is inverted as a dead
   * letter's.
   */
  @Test
  void matchesTheStoredHashesOfThePreviousRelease() {
    UUID hash = new IdentityHasher(Schema.of(), List.of(), null).hashMessage("topic", PAYLOAD);
    long high = hash.getMostSignificantBits();
    long low = hash.getLeastSignificantBits();
    storedHashes = new long[] {high, low, ~high, ~low, 6, (2L << Integer.SIZE) | 8};
    restartFilter();
    assertThat(countNewMessages(7, 9, true)).isOne();
  }

  @Test
  void dropsRedeliveriesWithGapsInTheirPacketIdsAfterTheOldestHashesAreOverwritten() {
    countNewMessages(65_500, 65_535, false);
    countNewMessages(1, 10, false);
    countNewMessages(15, 20, false);
    restartFilter();
    storedHashes = LongStream.of(storedHashes).skip(2 * 10).toArray();
    restartFilter();
    assertThat(countNewMessages(65_520, 65_535, true)).isZero();
    assertThat(countNewMessages(1, 10, true)).isZero();
    assertThat(countNewMessages(15, 21, true)).isOne();
  }

  @Test
  void dropsAsManyRedeliveriesAsABrokerMayHaveInFlight() {
    assertThat(countNewMessages(1, 60_000, false)).isEqualTo(60_000);
    restartFilter();
    assertThat(countNewMessages(1, 60_001, true)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesNoGapAfterAnEmptyMessageForAReuseOfPacketIds(boolean restartsInTheGap) {
    countNewMessages(1, 3, false);
    filter.addMessage("topic", new byte[0], new PacketHeader(4, false, 0));
    if (restartsInTheGap) {
      restartFilter();
    }
    countNewMessages(40_000, 40_009, false);
    restartFilter();
    assertThat(countNewMessages(40_000, 40_010, true)).isOne();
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
  void dropsNoMessageForAHashWithoutAPacketId() {
    UUID hash = new IdentityHasher(Schema.of(), List.of(), null).hashMessage("topic", PAYLOAD);
    storedHashes = new long[] {hash.getMostSignificantBits(), hash.getLeastSignificantBits()};
    restartFilter();
    assertThat(countNewMessages(1, 5, true)).isEqualTo(5);
    restartFilter();
    assertThat(countNewMessages(4, 10, true)).isEqualTo(5);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsRedeliveriesAfterAReturnFromAnotherBroker(boolean isDistinct) {
    hasDistinctPayloads = isDistinct;
    countNewMessages(1, 300, false);
    sessionId = 1;
    restartFilter();
    filter.endSession();
    countNewMessages(1, 10, false);
    sessionId = 0;
    restartFilter();
    assertThat(countNewMessages(291, 301, true)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void provesRedeliveriesAtANewAddressOnlyIfMessagesDoNotRepeat(boolean isDistinct) {
    hasDistinctPayloads = isDistinct;
    countNewMessages(1, 300, false);
    sessionId = 1;
    restartFilter();
    assertThat(countNewMessages(291, 300, true)).isZero();
    assertThat(filter.isSessionUnproven()).isEqualTo(!isDistinct);
    assertThat(countNewMessages(301, 310, false)).isEqualTo(10);
    sessionId = 0;
    restartFilter();
    assertThat(countNewMessages(305, 310, true)).isZero();
  }

  @Test
  void keepsTheHashesOfAnotherBrokersExistingSessionApart() {
    countNewMessages(1, 300, false);
    sessionId = 1;
    restartFilter();
    assertThat(countNewMessages(1, 10, false)).isEqualTo(10);
    restartFilter();
    assertThat(countNewMessages(5, 10, true)).isZero();
    sessionId = 0;
    restartFilter();
    assertThat(countNewMessages(291, 301, true)).isOne();
  }

  @Test
  void linksTwoAddressesOfASessionAfterTheOldestHashesAreOverwritten() {
    hasDistinctPayloads = true;
    for (int turn = 0; turn < 6; turn++) {
      sessionId = turn % 2;
      restartFilter();
      countNewMessages(300 * turn + 1, 300 * turn + 300, false);
    }
    storedHashes = LongStream.of(storedHashes).skip(2 * 700).toArray();
    sessionId = 0;
    restartFilter();
    assertThat(countNewMessages(1791, 1800, true)).isZero();
  }

  @Test
  void dropsManyRedeliveriesThatSpanTwoConnections() {
    countNewMessages(1, 40_000, false);
    restartFilter();
    assertThat(countNewMessages(1, 1, true)).isZero();
    restartFilter();
    assertThat(countNewMessages(2, 40_000, true)).isZero();
  }

  /** Packet ids 1 to 4 are stored. A negative id is that of a message with another topic. */
  @ParameterizedTest
  @CsvSource({
    "1 3 4, 0",
    "1 2 3 -5, 1",
    "1 3 -5, 1",
    "1 2 -7, 1",
    "2 -1, 2",
    "1 2 -3, 3",
    "1 3 -4, 3",
    "2 1, 2"
  })
  void dropsRedeliveriesAroundExpiredMessages(String packetIdList, int expectedNewCount) {
    countNewMessages(1, 4, false);
    restartFilter();
    List<Integer> packetIds = Stream.of(packetIdList.split(" ")).map(Integer::valueOf).toList();
    for (int id : packetIds) {
      filter.previewMessage(
          id > 0 ? "topic" : "other", PAYLOAD, new PacketHeader(Math.abs(id), true, 0));
    }
    assertThat(
            packetIds.stream()
                .filter(id ->
                    filter.addMessage(
                        id > 0 ? "topic" : "other",
                        PAYLOAD,
                        new PacketHeader(Math.abs(id), true, 0))))
        .hasSize(expectedNewCount);
  }

  private long countNewMessages(int firstPacketId, int lastPacketId, boolean isDuplicate) {
    return IntStream.rangeClosed(firstPacketId, lastPacketId)
        .filter(id ->
            filter.addMessage(
                hasDistinctPayloads ? "topic" + id : "topic",
                PAYLOAD,
                new PacketHeader(id, isDuplicate, 0)))
        .count();
  }

  private void restartFilter() {
    storedHashes =
        LongStream.concat(LongStream.of(storedHashes), LongStream.of(filter.copyPendingHashes()))
            .toArray();
    filter = new MessageFilter(storedHashes, sessionId);
  }
}
