package dev.penstock.cli.bench;

import dev.penstock.bench.check.HistoryChecker;
import dev.penstock.bench.check.Verdict;
import dev.penstock.bench.check.VerdictTable;
import dev.penstock.bench.history.History;
import dev.penstock.cli.terminal.OutputOption;
import dev.penstock.cli.terminal.Terminal;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The options of the commands that print a verdict, as a picocli mixin. */
final class ReportOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Mixin private OutputOption output;

  @Option(
      names = "--enforce-timing",
      description = "Also fail if a time bound of P7, P9, P11 or P12 is exceeded.")
  private boolean enforceTiming;

  void printProgress(String line) {
    new Terminal(spec.commandLine()).printError(line);
  }

  /** Checks {@code history}, prints the verdict and returns the exit code. */
  int reportVerdict(History history) {
    Verdict verdict = HistoryChecker.checkHistory(history);
    boolean passes = verdict.passes(enforceTiming);
    Terminal terminal = new Terminal(spec.commandLine());
    if (output.isJson()) {
      ObjectNode document = JsonMapper.shared().valueToTree(verdict);
      terminal.printJson(document.put("passed", passes));
    } else {
      terminal.printLines(VerdictTable.formatVerdict(verdict, enforceTiming));
    }
    return passes ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }
}
