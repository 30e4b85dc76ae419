package dev.penstock.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LineageTableTest {
  private final LineageTable lineages = new LineageTable(new UpdateRecorder());

  @Test
  void givesEachIngestorItsOwnPeriodsWhenOneChangeUndoesTwoRenames() {
    lineages.addRenames(Map.of("legacy", "meters"), 2, "meters"::equals);
    lineages.addRenames(Map.of("meters", "next"), 3, "meters"::equals);

    lineages.addRenames(
        new TreeMap<>(Map.of("meters", "legacy", "next", "meters")), 4, "meters"::equals);

    assertThat(lineages.listPeriods("meters")).startsWith("meters#4", "legacy#2", "meters");
    assertThat(lineages.listPeriods("next"))
        .startsWith("next#4", "meters#3", "next")
        .doesNotContain("meters#4", "legacy#2");
  }

  @Test
  void leavesThePeriodsOfARenamedIngestorToItWhenAnotherIsRenamedToItsId() {
    lineages.addRenames(Map.of("retired", "meters"), 2, "meters"::equals);

    lineages.addRenames(Map.of("meters", "trial"), 3, "meters"::equals);

    assertThat(lineages.listPeriods("meters")).containsExactly("meters#3", "trial", "meters#3-");
  }

  @Test
  void leavesThemToItWhenOneChangeRenamesBoth() {
    lineages.addRenames(Map.of("retired", "meters", "meters", "trial"), 2, "meters"::equals);

    assertThat(lineages.listPeriods("meters")).contains("trial").doesNotContain("meters");
    assertThat(lineages.listPeriods("retired")).contains("meters").doesNotContain("trial");
  }

  @Test
  void givesAnIdItsFormerPeriodsWhenTheIngestorThatTookItLeaves() {
    lineages.addRenames(Map.of("meters", "trial"), 3, "meters"::equals);

    lineages.addRenames(Map.of("trial", "meters"), 4, _ -> true);

    assertThat(lineages.listPeriods("meters")).containsExactly("meters#4", "meters");
    assertThat(lineages.listPeriods("trial")).startsWith("trial#4", "meters#3", "trial");
  }

  @Test
  void leavesTheLatestPeriodsToAnIdToWhichItsIngestorHadReturned() {
    lineages.addRenames(Map.of("legacy", "meters"), 2, "meters"::equals);
    lineages.addRenames(Map.of("meters", "legacy"), 3, _ -> true);

    lineages.addRenames(Map.of("next", "meters"), 4, "meters"::equals);

    assertThat(lineages.listPeriods("meters")).startsWith("meters#4", "meters#3", "legacy#2");
  }
}
