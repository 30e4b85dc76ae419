package dev.penstock.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class RecordSelectionsTest {
  @Test
  void dependsOnTheTableOfALookupOnlyIfItDropsRecords() {
    assertThat(getLookupPaths("east", "drop")).isNotEqualTo(getLookupPaths("west", "drop"));
    assertThat(getLookupPaths("east", "keep")).isEqualTo(getLookupPaths("west", "keep"));
  }

  private static Set<Set<String>> getLookupPaths(String table, String onMissing) {
    String definition =
        "{'inputs':['in'],'steps':[{'lookup':{'table':'%s','key':'meter','onMissing':'%s'}}]}"
            .formatted(table, onMissing)
            .replace('\'', '"');
    return new RecordSelections(Map.of("p.zone", definition)::get, Set.of("p.in"))
        .getPaths("p.zone");
  }
}
