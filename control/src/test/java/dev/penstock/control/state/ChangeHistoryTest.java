package dev.penstock.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.Guard;
import dev.penstock.graph.PlanSummary;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ChangeHistoryTest {
  @Test
  void growsByOneFingerprintPerRevisionBeyondItsLimit() {
    ControlState state = new ControlState();
    addChanges(state, 20_000);
    int earlySize = StoredSnapshot.captureState(state).get().length;
    addChanges(state, 100_000);
    byte[] snapshot = StoredSnapshot.captureState(state).get();
    assertThat(snapshot.length - earlySize).isLessThan(100_000 * 11);

    ChangeHistory history = StoredSnapshot.restoreState(snapshot).getHistory();
    assertThat(history.getRevision()).isEqualTo(120_000);
    assertThat(history.getOldestRevision()).isEqualTo(110_000);
    assertThat(IntStream.rangeClosed(1, 120_500).filter(index -> index % 10 == 0))
        .allMatch(index -> history.isIdTaken("id" + index) == index <= 120_000);
  }

  @Test
  void keepsExactlyTheIdsWithinItsCapacity() {
    ExpiredChangeIds ids = new ExpiredChangeIds();
    int count = (ExpiredChangeIds.MAX_BLOCK_COUNT + 1) * ExpiredChangeIds.BLOCK_SIZE;
    IntStream.range(0, count).forEach(index -> ids.add("id" + index));
    assertThat(ids.contains("id" + (ExpiredChangeIds.BLOCK_SIZE - 1))).isFalse();
    assertThat(ids.contains("id" + ExpiredChangeIds.BLOCK_SIZE)).isTrue();
    assertThat(ids.contains("id" + (count - 1))).isTrue();
  }

  @Test
  void refusesARepetitionFromBeyondItsCapacityAlsoAfterASnapshot() {
    ControlState state = new ControlState();
    int count = (ExpiredChangeIds.MAX_BLOCK_COUNT + 2) * ExpiredChangeIds.BLOCK_SIZE;
    IntStream.range(0, count).forEach(index -> state.history.expiredIds.add("old" + index));
    addChanges(state, ChangeHistory.MAX_CHANGE_COUNT + 5);

    ChangeHistory history =
        StoredSnapshot.restoreState(StoredSnapshot.captureState(state).get()).getHistory();

    assertThat(IntStream.range(0, 2 * ExpiredChangeIds.BLOCK_SIZE))
        .allMatch(index -> history.isPossibleRepetition("old" + index, null))
        .noneMatch(index -> history.isPossibleRepetition("new" + index, null));
    assertThat(history.isPossibleRepetition("old0", history.getOldestRevision() - 1)).isTrue();
    assertThat(history.isPossibleRepetition("old0", history.getRevision())).isFalse();
  }

  @Test
  void keepsAGuardedChangeAndEndsItsGuardBeforeItExpires() {
    ControlState state = new ControlState();
    addChanges(state, 1, Guard.createWatching("10m", 0.2, List.of()));
    addChanges(state, 2 * ChangeHistory.MAX_CHANGE_COUNT);
    assertThat(
            StoredSnapshot.restoreState(StoredSnapshot.captureState(state).get())
                .getHistory()
                .findWatchedChange(1))
        .isNotNull();

    addChanges(state, ChangeHistory.MAX_CHANGE_COUNT + 1);
    assertThat(state.history.find("id1"))
        .extracting("view.guard.state")
        .isEqualTo(Guard.State.FAILED);

    addChanges(state, ChangeHistory.MAX_CHANGE_COUNT);
    assertThat(state.history.getRevision() - state.history.getOldestRevision())
        .isLessThan(2L * ChangeHistory.MAX_CHANGE_COUNT);
  }

  private static void addChanges(ControlState state, int count) {
    addChanges(state, count, null);
  }

  private static void addChanges(ControlState state, int count, @Nullable Guard guard) {
    PlanSummary plan = new PlanSummary("", List.of(), List.of(), List.of());
    for (int index = 0; index < count; index++) {
      long revision = state.history.getRevision() + 1;
      ChangeView view =
          new ChangeView(
              "id" + revision,
              ChangeView.State.ACTIVE,
              revision,
              "",
              "",
              plan,
              null,
              0,
              0,
              0,
              List.of(),
              0,
              false,
              guard);
      Guards.endAffectedGuards(state.history, view);
      state.history.add(new ChangeRecord("", view));
    }
  }
}
