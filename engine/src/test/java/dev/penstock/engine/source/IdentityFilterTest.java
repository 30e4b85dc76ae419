package dev.penstock.engine.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.connector.SourceConnection;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.state.LogState;
import dev.penstock.engine.state.SourceState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdentityFilterTest {
  private static final int WINDOW = SourceConnection.IDENTITY_WINDOW;

  private final LogState primary = new LogState();
  private final IdentityFilter filter =
      new IdentityFilter(primary.getPartition().getSource().getIdentities());

  @Test
  void remembersExactlyTheWindow() {
    appendIdentities(1, 10);
    appendIdentities(11, WINDOW + 20);
    assertWindowEndsAt(filter, WINDOW + 30);
  }

  @Test
  void restoresTheWindowFromACheckpointThatIsInterleavedWithAppends() {
    long next = 1 + WINDOW + 5000;
    appendIdentities(1, WINDOW + 5000);
    LogState standby = new LogState();
    Supplier<List<StateUpdate>> checkpoint = primary.startCheckpoint();
    for (List<StateUpdate> step = checkpoint.get(); !step.isEmpty(); step = checkpoint.get()) {
      step.forEach(standby::apply);
      appendIdentities(next, 3000).forEach(standby::apply);
      next += 3000;
    }
    assertThat(standby.getPartition().getSource().getIdentities().getNextSlot())
        .isEqualTo(primary.getPartition().getSource().getIdentities().getNextSlot());
    assertWindowEndsAt(
        new IdentityFilter(standby.getPartition().getSource().getIdentities()), next - 1);
  }

  @Test
  void dropsOnlyARepetitionOfTheLatestContentAlsoAfterAFailover() {
    assertThat(
            Stream.of(5L, 5L, 7L, 7L, 5L)
                .map(content -> filter.addIdentity(new long[] {content, 1}, 0)))
        .containsExactly(true, false, true, false, true);
    appendIdentities(2, 1);

    IdentityFilter successor =
        new IdentityFilter(primary.getPartition().getSource().getIdentities());
    assertThat(successor.addIdentity(new long[] {5, 1}, 0)).isFalse();
    assertThat(successor.addIdentity(new long[] {7, 1}, 0)).isTrue();
    assertThat(successor.addIdentity(new long[] {0, 0}, 0)).isTrue();
  }

  @Test
  void followsTheLatestContentOfASourceThatReturns() {
    SourceState state = primary.getPartition().getSource();
    long[] returned = {5, 1, 7, 1, 5, 1};
    state.createMerge(Map.of(), new long[] {5, 1, 7, 1}, new long[0]).forEach(primary::apply);
    state.createMerge(Map.of(), returned, new long[0]).forEach(primary::apply);
    assertThat(state.createMerge(Map.of(), returned, new long[0])).isEmpty();
    assertThat(new IdentityFilter(state.getIdentities()).addIdentity(new long[] {7, 1}, 0))
        .isTrue();
  }

  @Test
  void forgetsIdentitiesWhenTheirFieldsChange() {
    filter.setFieldsHash(1);
    appendIdentities(1, 1);
    filter.setFieldsHash(2);
    filter.setFieldsHash(1);
    appendIdentities(2, 1);
    for (IdentityFilter actual :
        List.of(filter, new IdentityFilter(primary.getPartition().getSource().getIdentities()))) {
      actual.setFieldsHash(1);
      assertThat(addIdentity(actual, 1)).isTrue();
      assertThat(addIdentity(actual, 2)).isFalse();
    }
  }

  @Test
  void keepsARecentContentWhenAnOlderEqualOneExpires() {
    Stream.of(5L, 7L, 5L).forEach(content -> filter.addIdentity(new long[] {content, 1}, 0));
    appendIdentities(2, WINDOW - 1);
    assertThat(filter.addIdentity(new long[] {5, 1}, 0)).isFalse();
  }

  private List<StateUpdate> appendIdentities(long first, int count) {
    for (long value = first; value < first + count; value++) {
      assertThat(addIdentity(filter, value)).isTrue();
    }
    List<StateUpdate> updates = new ArrayList<>();
    filter.collectUpdate(updates);
    updates.forEach(primary::apply);
    return updates;
  }

  @Test
  void storesAtMostOneWindowOfALargeSubmission() {
    for (long value = 1; value <= 3L * SourceConnection.IDENTITY_WINDOW; value++) {
      addIdentity(filter, value);
    }
    List<StateUpdate> updates = new ArrayList<>();
    filter.collectUpdate(updates);
    assertThat(((StateUpdate.SourceIdentities) updates.getFirst()).hashes().length)
        .isEqualTo(2 * SourceConnection.IDENTITY_WINDOW);
  }

  private static void assertWindowEndsAt(IdentityFilter actual, long last) {
    assertThat(IntStream.range(0, WINDOW).filter(age -> addIdentity(actual, last - age)).count())
        .isZero();
    assertThat(addIdentity(actual, last - WINDOW)).isTrue();
  }

  private static boolean addIdentity(IdentityFilter target, long value) {
    return target.addIdentity(new long[] {0, value}, 0);
  }
}
