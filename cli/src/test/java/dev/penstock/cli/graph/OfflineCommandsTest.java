package dev.penstock.cli.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OfflineCommandsTest {
  private static final String GRAPH =
      """
      pipelines:
        p:
          nodes:
            a: {kind: ingestor, key: k, schema: {k: string, t: timestamp, v: int}}
            b: {kind: ingestor, key: k, schema: {k: string, t: timestamp, v: int}}
            c: {kind: ingestor, key: k, schema: {k: string, t: timestamp}, options: {epochUnit: ns, constant.k: 1.10, recordsPath: r}}
            copy: {kind: relay, inputs: [c]}
            sum:
              kind: junction
              inputs: [a, b]
              steps:
                - lookup: {table: prices.csv, key: k, fields: {price: double}}
                - state: {total: {initial: 0, update: state.total + 12 / v}}
                - set: {total: state.total}
              routes: [{name: high, when: total > 10}]
            hourly:
              kind: junction
              inputs: [a]
              steps:
                - deduplicate: {fields: [k, t], within: 1m}
                - window: {time: t, size: 1h, aggregates: {v: {sum: v}, n: {sum: v}}}
                - set: {q: 1 / (n - 100)}
            out: {kind: emitter, inputs: ["sum:high"], sink: {type: http, url: "http://127.0.0.1:1/"}}
      """;

  @TempDir private Path directory;
  private final StringWriter output = new StringWriter();

  @Test
  void decodesInputsWithTheOptionsOfTheirIngestor() throws IOException {
    runCases(
        """
        tests:
          - name: options
            inputs:
              p.c: [{r: [{t: 1800000000000}, {t: 0}]}, {r: []}]
            outputs:
              p.copy: [{k: "1.10", t: "1970-01-01T00:30:00Z"}, {t: "1970-01-01T00:00:00Z"}]
        """);
    assertThat(output.toString()).contains("1 passed, 0 failed.");
  }

  @Test
  void runsStateRoutesLookupsAndWindows() throws IOException {
    int exitCode =
        runCases(
            """
            tests:
              - name: shares state between inputs
                inputs:
                  p.a: [{k: x, t: "2026-01-01T00:00:00Z", v: 2}, {k: y, t: "2026-01-01T00:00:00Z", v: 0}]
                  p.b: [{k: x, t: "2026-01-01T00:00:00Z", v: 1}]
                outputs:
                  p.sum:default: [{total: 6}]
                  p.out: [{total: 18, price: 2, t: "2026-01-01T01:00:00+01:00"}]
                deadLetters:
                  p.sum: [{k: y}]
              - name: starts from empty state and flushes open windows
                inputs:
                  p.a:
                    - {k: z, t: "2026-01-01T00:00:00Z", v: 1, _ingestTime: "2026-01-01T01:00:00Z"}
                    - {k: z, t: "2026-01-01T00:00:00Z", v: 2}
                    - {k: z, t: "2026-01-01T00:00:00Z", v: 4, _ingestTime: "2026-01-01T01:02:00Z"}
                    - {k: z, t: "2026-01-01T01:00:00Z", v: 6}
                outputs:
                  p.hourly: [{v: 5, partial: false}, {v: 6, partial: true}]
                  p.out: [{total: 12, price: null}, {}, {}, {total: 23}]
            """);

    assertThat(output.toString()).contains("2 passed, 0 failed.");
    assertThat(exitCode).isZero();
  }

  @Test
  void reportsMismatchesAndInvalidCases() throws IOException {
    int exitCode =
        runCases(
            """
            tests:
              - {inputs: {p.a: [{k: x, t: TIME, v: 1}]}, outputs: {p.out: [{total: 13}], p.sum: []}}
              - {inputs: {p.a: [{k: x, t: TIME, v: 1}]}, outputs: {p.out: [{totl: null}], "p.sum:low": [], p.outt: []}}
              - {inputs: {p.a: [{k: x, t: TIME, v: 0}]}, outputs: {p.out: []}}
              - {inputs: {p.a: [{k: x, t: TIME, v: many}], p.sum: []}, outputs: {p.out: []}}
              - {name: "\\e[31m", inputs: {p.a: []}, output: {p.out: []}}
            """
                .replace("TIME", "'2026-01-01T00:00:00Z'"));

    assertThat(output.toString())
        .contains(
            "outputs.p.out[0]: Expected {\"total\":13}, but found {",
            "outputs.p.sum[0]: Expected no record",
            "Expected {\"totl\":null}",
            "has no route 'low'",
            "did you mean 'p.out'",
            "deadLetters.p.sum[0]: Expected no record",
            "inputs.p.a[0]: ",
            "'p.sum' is not an ingestor",
            "did you mean 'outputs'",
            "0 passed, 5 failed.")
        .doesNotContain("\u001b");
    assertThat(exitCode).isEqualTo(1);
  }

  @Test
  void readsNullsAndMatchesADeadLetterByItsOwnFields() throws IOException {
    runCases(
        """
        tests:
          - inputs: {p.a: [{k: z, t: "2026-01-01T00:00:00Z", v: 100}]}
            outputs:
              p.sum: [{price: ~}]
              p.sum:default:
                - price:
            deadLetters: {p.hourly: [{n: 100, windowStart: "2026-01-01T01:00:00+01:00"}]}
        """);
    assertThat(output.toString()).contains("1 passed, 0 failed.");
  }

  @Test
  void refusesAnAlias() throws IOException {
    assertThat(runCases("tests: [{name: &a x}, {name: *a }]")).isEqualTo(1);
    assertThat(output.toString()).contains("aliases are not supported");
  }

  @Test
  void failsWithoutTestCases() throws IOException {
    assertThat(runCases("tests: []")).isEqualTo(1);
    assertThat(output.toString()).contains("a list of test cases");
  }

  @Test
  void completesCommandsAndOptionsInBash() throws Exception {
    assertThat(runCommand("completion")).isZero();
    Path script = Files.writeString(directory.resolve("completion.bash"), output.toString());
    Process bash =
        new ProcessBuilder(
                "bash",
                "-c",
                "source \"$0\"; COMP_LINE='penstock local start --con'; COMP_WORDS=($COMP_LINE); COMP_CWORD=3;"
                    + " _complete_penstock; echo \"${COMPREPLY[@]}\"",
                script.toString())
            .start();

    assertThat(bash.getInputStream()).hasContent("--controllers");
  }

  @ParameterizedTest
  @ValueSource(strings = {"feeder-totals", "feeder-loss", "billing", "outages"})
  void passesTheCasesOfAnExample(String name) {
    assertThat(runCommand("test", "-f", "../examples/" + name + "/graph.yaml"))
        .as(output::toString)
        .isZero();
  }

  private int runCases(String cases) throws IOException {
    Files.writeString(directory.resolve("prices.csv"), "k,price\nx,2.0\n");
    Files.writeString(directory.resolve("graph.test.yaml"), cases);
    return runCommand(
        "test", "-f", Files.writeString(directory.resolve("graph.yaml"), GRAPH).toString());
  }

  private int runCommand(String... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return Main.createCommandLine(arguments).setOut(writer).setErr(writer).execute(arguments);
  }
}
