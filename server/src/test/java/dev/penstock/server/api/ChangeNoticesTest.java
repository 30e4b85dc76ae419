package dev.penstock.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.GraphJson;
import dev.penstock.graph.PlanSummary;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ArrayNode;

final class ChangeNoticesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          EDIT    | 'retention':'2d'              | 'retention':'47h' |     | retention           | for 47h instead of 2d
          EDIT    | 'retention':'2d'              | 'key':'k'         |     | retention           | for 0s instead of 2d
          EDIT    | 'retention':'2d'              | 'retention':'48h' |     | ``                  | ``
          EDIT    | 'key':'k'                     | 'partitions':4    |     | partitions          | from 1 to 4
          EDIT    | 'key':'k'                     | 'partitions':1    |     | ``                  | ``
          REPLACE | 'retention':'2d'              | 'retention':'2d'  |     | retention           | it is replaced
          REMOVE  | 'retention':'2d'              |                   | p.b | retention producers | must send to p.b
          REMOVE  | 'key':'k'                     |                   |     | producers           | no longer accepts
          REMOVE  | 'source':{},'retention':'0s'  |                   |     | ``                  | ``
          ADD     |                               | 'partitions':4    |     | ``                  | ``
          """)
  void describesTheEffectsOnAnIngestor(
      PlanSummary.Action action,
      @Nullable String before,
      @Nullable String after,
      @Nullable String renamedTo,
      String expectedSubjects,
      String expectedText) {
    ArrayNode notices = GraphJson.MAPPER.createArrayNode();

    ChangeNotices.addNotices(
        notices,
        new PlanSummary.NodeDiff(
            "p.a", action, createIngestor(before), createIngestor(after), false),
        renamedTo);

    assertThat(String.join(" ", notices.findValuesAsString("subject"))).isEqualTo(expectedSubjects);
    assertThat(notices.toString()).contains(expectedText);
  }

  private static @Nullable String createIngestor(@Nullable String properties) {
    return properties == null
        ? null
        : ("{'kind':'ingestor'," + properties + "}").replace('\'', '"');
  }
}
