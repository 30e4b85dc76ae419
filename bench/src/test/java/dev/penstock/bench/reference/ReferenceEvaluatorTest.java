package dev.penstock.bench.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.dataformat.yaml.YAMLMapper;

class ReferenceEvaluatorTest {
  private final Readings readings = new Readings(1, List.of("p.in"), 1, 1, 0, false);
  private final GraphHistory graphs = new GraphHistory();
  private final KeyedState state = new KeyedState();
  private long sequence;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "1 + 2 * 3 - 4; 3",
        "7 / 2; 3",
        "7 / 2.0; 3.5",
        "-7 % 4; -3",
        "1 < 1.5 && !(2 >= 3); true",
        "1 / 0 > 0 || true; true",
        "false && 1 / 0 > 0; false",
        "2 == 2.0 ? \"a\" + \"b\" : \"c\"; ab",
        "int(2.9) + double(1); 3.0",
        "null == null; true"
      })
  void evaluatesExpression(String text, String expected) {
    assertThat(ExpressionParser.compileExpression(text, _ -> 0).evaluate(new Object[0]))
        .hasToString(expected);
  }

  @Test
  void refusesUnsupportedSyntax() {
    assertThatThrownBy(() -> ExpressionParser.compileExpression("size(meter)", _ -> 0))
        .hasMessageContaining("Unsupported");
  }

  @Test
  void setsFieldsFromTheRecordBeforeTheStep() {
    putJunction("{set: {a: 1}}, {set: {a: a + 1, b: a}}, {drop: [kwh]}");
    assertThat(evaluateNext("a", "b", "kwh")).containsExactly("out [2, 1, null]");
  }

  @Test
  void failedRecordGoesToDeadLettersAndChangesNoState() {
    putJunction(
        "{state: {n: {initial: 0, update: state.n + 1}}}, {set: {n: state.n, x: 1 / (seq - 1)}}");
    assertThat(evaluateNext("n")).containsExactly("out [1]");
    assertThat(evaluateNext("n")).containsExactly("dead-letter:p.j [null]");
    assertThat(evaluateNext("n")).containsExactly("out [2]");
  }

  @Test
  void stateFollowsTheIdentityOfItsNode() {
    String steps = "{state: {n: {initial: 0, update: state.n + 1}}}, {set: {n: state.n}}";
    putJunction(steps);
    assertThat(evaluateNext("n")).containsExactly("out [1]");
    putJunction("{filter: true}, " + steps);
    assertThat(evaluateNext("n")).containsExactly("out [2]");
    graphs.addRevision(3, List.of(new Operation("p.j", null), new Operation("p.out", null)));
    assertThat(evaluateNext("n")).isEmpty();
    putJunction(steps);
    assertThat(evaluateNext("n")).containsExactly("out [1]");
  }

  @Test
  void explodesAndDeduplicates() {
    putJunction(
        "{explode: {values: '[seq, seq + 1]', as: v, index: i}}, {deduplicate: {fields: [meter, v], within: 1d}}");
    assertThat(evaluateNext("v", "i")).containsExactly("out [0, 0]", "out [1, 1]");
    assertThat(evaluateNext("v", "i")).containsExactly("out [2, 1]");
  }

  @Test
  void emitsWindowWhenItsKeyPassesTheEnd() {
    putJunction(
        "{window: {time: time, size: 2s, aggregates: {total: {sum: seq + 1}, mean: {mean: seq}}}}");
    assertThat(evaluateNext()).isEmpty();
    assertThat(evaluateNext()).isEmpty();
    assertThat(evaluateNext("seq", "windowEnd", "recordCount", "total", "mean"))
        .containsExactly("out [0, 2000000000, 2, 3, 0.5]");
  }

  @Test
  void splitsWindowForTheSinkThatLeaves() {
    putJunction("{window: {time: time, size: 3s}}");
    evaluateNext();
    graphs.addRevision(2, List.of(createPut("p.other", "kind: relay, inputs: [in]")));
    evaluateNext();
    graphs.addRevision(
        3, List.of(createPut("p.out", "kind: emitter, inputs: [j], sink: {url: moved}")));
    var earlier = new ReferenceEvaluator(readings, graphs, "p.in", 2, state);
    List<Object> part = new ArrayList<>();

    earlier.splitWindows(
        0,
        0,
        (target, row) -> {
          part.add(earlier.getTargets().get(target));
          part.add(earlier.getIdHash(row));
          assertThat(earlier.describeRow(row))
              .containsEntry("recordCount", 2L)
              .containsEntry("partial", true);
        });

    assertThat(part).containsExactly(new ReferenceEvaluator.Target("out", "json", 1), 100L);
    assertThat(evaluateNext()).isEmpty();
    assertThat(evaluateNext("recordCount", "partial")).containsExactly("moved [1, true]");
  }

  @Test
  void mergesDiamondInInputOrder() {
    putJunction("{set: {branch: 1}}");
    graphs.addRevision(
        2,
        List.of(
            createPut(
                "p.out", "kind: emitter, inputs: ['j:default', in, 'j:other'], sink: {url: out}")));
    assertThat(evaluateNext("branch")).containsExactly("out [1]", "out [null]");
  }

  @Test
  void keysFollowZipfDistribution() {
    Readings skewed = new Readings(1, List.of("p.in"), 3, 1, 0, false);
    int[] counts = new int[3];
    IntStream.range(0, 110_000).forEach(i -> counts[skewed.getKeyIndex(0, i)]++);
    assertThat(Arrays.stream(counts).map(count -> Math.round(count / 1000f)))
        .containsExactly(60, 30, 20);
  }

  @Test
  void preloadSendsEveryKeyOnce() {
    Readings preloaded = new Readings(1, List.of("p.in"), 100, 1, 0, true);
    assertThat(IntStream.range(0, 100).map(i -> preloaded.getKeyIndex(0, i)))
        .doesNotHaveDuplicates();
  }

  private void putJunction(String steps) {
    graphs.addRevision(
        graphs.getLastRevision() + 1,
        List.of(
            createPut("p.in", "kind: ingestor"),
            createPut("p.j", "kind: junction, inputs: [in], steps: [" + steps + "]"),
            createPut("p.out", "kind: emitter, inputs: [j], sink: {url: out}")));
  }

  private static Operation createPut(String id, String properties) {
    return new Operation(id, new YAMLMapper().readTree("{" + properties + "}"));
  }

  /**
   * Evaluates the next reading, one second after the last, and returns some fields of its outputs.
   */
  private List<String> evaluateNext(String... fields) {
    var evaluator =
        new ReferenceEvaluator(readings, graphs, "p.in", graphs.getLastRevision(), state);
    List<String> outputs = new ArrayList<>();
    evaluator.evaluateReading(
        0,
        sequence,
        sequence * 1_000_000_000L,
        /* idHash= */ 100 + sequence,
        (target, row) ->
            outputs.add(
                evaluator.getTargets().get(target).destination()
                    + " "
                    + Stream.of(fields).map(evaluator.describeRow(row)::get).toList()));
    sequence++;
    return outputs;
  }
}
