package dev.penstock.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.Partitions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandoverIndexTest {
  @Test
  void listsEachSuccessorsIdsAfterAnId() {
    List<String> ids = IntStream.range(0, 100).mapToObj(number -> "h:" + number).toList();
    HandoverIndex index = new HandoverIndex(ids, 3, id -> id);
    IntStream.range(0, 3)
        .forEach(successor -> {
          List<String> expected =
              ids.stream()
                  .filter(id -> Partitions.selectVerdictIndex(id, 3) == successor)
                  .sorted()
                  .toList();
          assertThat(index.listIds(successor, "")).isEqualTo(expected);
          assertThat(index.listIds(successor, expected.get(4)))
              .isEqualTo(expected.subList(5, expected.size()));
        });
  }

  @Test
  void givesASuccessorWithTheSameLayoutEveryWindow() {
    assertThat(new HandoverIndex(List.of("h:b", "h:a"), 1, id -> id).listIds(2, ""))
        .containsExactly("h:a", "h:b");
  }
}
