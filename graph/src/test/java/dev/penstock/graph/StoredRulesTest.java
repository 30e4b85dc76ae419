package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.operator.expression.ExpressionVersion;
import dev.penstock.operator.step.JunctionCompiler;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A rule of a later release applies to an edited definition, and not to a stored or restored one.
 */
class StoredRulesTest {
  private static final String INGESTOR = METERS.replace("'double'", "'double','time':'timestamp'");

  private final TestGraph graph =
      new TestGraph(
          new JunctionCompiler(_ ->
              "meter,Date,Time,feeder\nm1,2026-01-01,10:00,harbor\n"
                  .getBytes(StandardCharsets.UTF_8)));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'kind':'junction','inputs':['in'],'steps':[{'lookup':{'table':'sha256:%064d','key':'meter','asOf':'time','validFrom':'since','fields':{'feeder':'string'},'options':{'timeZone':'UTC'}}}]} | since
          {'kind':'ingestor','key':'meter','schema':{'meter':'string'},'options':{'nullValues':['%d,n/a']}} | comma
          """)
  void restoresAndKeepsADefinitionThatOnlyAnEarlierReleaseAccepted(
      String template, String expectedError) {
    graph.commit(put("p.in", INGESTOR));
    Operation stored = put("p.node", template.formatted(0));
    assertThat(graph.findProblems(stored)).singleElement().asString().contains(expectedError);

    graph.setRestoration("p.node", new Restoration(ExpressionVersion.NULL_AWARE, true));
    graph.commit(stored);

    graph.setRestoration("p.other", new Restoration(ExpressionVersion.NULL_AWARE, true));
    graph.commit(put("p.in", INGESTOR.replace("'double'", "'double','note':'string?'")), stored);
  }
}
