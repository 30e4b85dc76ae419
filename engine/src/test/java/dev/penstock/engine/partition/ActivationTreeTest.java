package dev.penstock.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.slice.SliceItem;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ActivationTreeTest {
  @Test
  void connectsEveryParticipantThroughFewMutualNeighbors() {
    List<SliceItem.Location> participants =
        IntStream.range(0, 300)
            .mapToObj(index -> new SliceItem.Location(index, 1, "d" + index))
            .toList();
    Function<SliceItem.Location, List<SliceItem.Location>> findNeighbors =
        local -> ActivationTree.findNeighbors(participants, local::equals, local.primary());
    Set<SliceItem.Location> reached = new HashSet<>();
    Deque<SliceItem.Location> unvisited = new ArrayDeque<>(List.of(participants.getLast()));
    while (!unvisited.isEmpty()) {
      SliceItem.Location local = unvisited.remove();
      if (reached.add(local)) {
        assertThat(findNeighbors.apply(local))
            .hasSizeLessThanOrEqualTo(17)
            .allMatch(other -> findNeighbors.apply(other).contains(local));
        unvisited.addAll(findNeighbors.apply(local));
      }
    }
    assertThat(reached).hasSameSizeAs(participants);
  }
}
