package dev.penstock.cli;

import dev.penstock.cli.admin.AdministrationCommand;
import dev.penstock.cli.admin.TokenCommand;
import dev.penstock.cli.backup.BackupCommand;
import dev.penstock.cli.backup.RestoreCommand;
import dev.penstock.cli.bench.BenchCommand;
import dev.penstock.cli.bench.DemoCommand;
import dev.penstock.cli.bench.VerifyCommand;
import dev.penstock.cli.graph.ApplyCommand;
import dev.penstock.cli.graph.ExportCommand;
import dev.penstock.cli.graph.HistoryCommand;
import dev.penstock.cli.graph.PlanCommand;
import dev.penstock.cli.graph.StatusCommand;
import dev.penstock.cli.graph.TableCommand;
import dev.penstock.cli.graph.TestCommand;
import dev.penstock.cli.graph.UndoCommand;
import dev.penstock.cli.graph.ValidateCommand;
import dev.penstock.cli.local.LocalCommand;
import dev.penstock.cli.repair.BacklogCommand;
import dev.penstock.cli.repair.DeadLettersCommand;
import dev.penstock.cli.repair.PauseCommand;
import dev.penstock.cli.repair.ReplayCommand;
import dev.penstock.cli.repair.ReplaysCommand;
import dev.penstock.cli.repair.TapCommand;
import dev.penstock.cli.setup.ClusterCommand;
import dev.penstock.cli.sink.SinkCommand;
import dev.penstock.cli.source.SchemaCommand;
import dev.penstock.cli.source.SendCommand;
import dev.penstock.protocol.Release;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** The {@code penstock} command. It loads only the subcommand that is invoked. */
public final class Main {
  private Main() {}

  /** Returns each subcommand's name and factory, in the order of the help text. */
  private static Map<String, Supplier<Object>> getSubcommands() {
    Map<String, Supplier<Object>> subcommands = new LinkedHashMap<>();
    // Lambdas, because a constructor reference loads its class at once.
    // Clusters.
    subcommands.put("local", () -> new LocalCommand());
    subcommands.put("cluster", () -> new ClusterCommand());
    subcommands.put("server", () -> new ServerCommand());

    // The graph.
    subcommands.put("validate", () -> new ValidateCommand());
    subcommands.put("test", () -> new TestCommand());
    subcommands.put("plan", () -> new PlanCommand());
    subcommands.put("apply", () -> new ApplyCommand());
    subcommands.put("status", () -> new StatusCommand());
    subcommands.put("history", () -> new HistoryCommand());
    subcommands.put("export", () -> new ExportCommand());
    subcommands.put("rollback", () -> new UndoCommand.Rollback());
    subcommands.put("revert", () -> new UndoCommand.Revert());
    subcommands.put("table", () -> new TableCommand());
    subcommands.put("token", () -> new TokenCommand());
    subcommands.put("admin", () -> new AdministrationCommand());
    subcommands.put("backup", () -> new BackupCommand());
    subcommands.put("restore", () -> new RestoreCommand());

    // Repair.
    subcommands.put("tap", () -> new TapCommand());
    subcommands.put("pause", () -> new PauseCommand.Pause());
    subcommands.put("resume", () -> new PauseCommand.Resume());
    subcommands.put("backlog", () -> new BacklogCommand());
    subcommands.put("replay", () -> new ReplayCommand());
    subcommands.put("replays", () -> new ReplaysCommand());
    subcommands.put("dead-letters", () -> new DeadLettersCommand());

    // Sources.
    subcommands.put("send", () -> new SendCommand());
    subcommands.put("schema", () -> new SchemaCommand());

    // Sinks.
    subcommands.put("sink", () -> new SinkCommand());

    // Benchmarks.
    subcommands.put("demo", () -> new DemoCommand());
    subcommands.put("bench", () -> new BenchCommand());
    subcommands.put("verify", () -> new VerifyCommand());

    // The shell.
    subcommands.put("completion", () -> new CompletionCommand());

    return subcommands;
  }

  public static void main(String[] arguments) {
    System.exit(createCommandLine(arguments).execute(moveLeadingOptions(arguments)));
  }

  /** Creates the parser for {@code arguments}. Tests redirect its output and execute it. */
  public static CommandLine createCommandLine(String... arguments) {
    CommandSpec spec =
        CommandSpec.create().name("penstock").version("penstock " + Release.CURRENT.version());
    spec.usageMessage().description("A replicated stream-processing graph that is edited live.");
    spec.addOption(OptionSpec.builder("--version").versionHelp(true).build());
    CommandLine commandLine = new CommandLine(spec);
    Map<String, Supplier<Object>> subcommands = getSubcommands();
    String[] ordered = moveLeadingOptions(arguments);
    if (ordered.length > 0 && subcommands.containsKey(ordered[0])) {
      subcommands.keySet().retainAll(List.of(ordered[0]));
    }
    subcommands.forEach((name, factory) -> commandLine.addSubcommand(name, factory.get()));
    addHelpOptions(commandLine);
    return commandLine
        .setExecutionStrategy(Main::executeCommand)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((error, failed, _) -> printError(error, failed));
  }

  /** Refuses an argument in which the JVM has replaced bytes that it could not decode. */
  private static int executeCommand(CommandLine.ParseResult parsed) {
    for (String argument : parsed.originalArgs()) {
      if (argument.contains("\ufffd")) {
        return printError(
            new IllegalArgumentException(
                "The argument '%s' is not valid %s; set LC_ALL to a locale with its encoding"
                    .formatted(argument, System.getProperty("native.encoding"))),
            parsed.commandSpec().commandLine());
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** Turns {@code --cluster F status} into {@code status --cluster F}. */
  private static String[] moveLeadingOptions(String[] arguments) {
    int count = 0;
    while (count < arguments.length && arguments[count].matches("--(cluster|output)(=.*)?")) {
      count += arguments[count].contains("=") ? 1 : 2;
    }
    List<String> ordered = new ArrayList<>(Arrays.asList(arguments));
    Collections.rotate(ordered, -Math.min(count, arguments.length));
    return ordered.toArray(String[]::new);
  }

  private static void addHelpOptions(CommandLine commandLine) {
    CommandSpec spec = commandLine.getCommandSpec();
    if (spec.findOption("--help") == null) {
      spec.addOption(
          OptionSpec.builder("-h", "--help").usageHelp(true).description("Show help.").build());
    }
    commandLine.getSubcommands().values().forEach(Main::addHelpOptions);
  }

  private static int printError(Exception error, CommandLine commandLine) {
    String message =
        switch (error) {
          case NoSuchFileException missing -> "No such file: " + missing.getFile();
          case AccessDeniedException denied -> "Access denied: " + denied.getFile();
          default -> Objects.requireNonNullElse(error.getMessage(), error.toString());
        };
    commandLine.getErr().println("error: " + message.replaceAll("[\\p{Cc}&&[^\\n\\t]]", "?"));
    if (System.getenv("PENSTOCK_DEBUG") != null) {
      error.printStackTrace(commandLine.getErr());
    }
    return CommandLine.ExitCode.SOFTWARE;
  }
}
