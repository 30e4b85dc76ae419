package dev.penstock.cli.repair;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.ConfirmationOption;
import dev.penstock.cli.terminal.Terminal;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code penstock replay}. */
@Command(
    description =
        "Run an emitter's retained input under the current revision, and deliver it with the same ids.")
public final class ReplayCommand extends ApiCommand {
  static final class Start {
    @Option(
        names = "--from-revision",
        paramLabel = "N",
        description = "The records whose revision is N or higher.")
    @Nullable Long revision;

    @Option(
        names = "--from-time",
        paramLabel = "TIME",
        description = "The records accepted since this RFC 3339 time.")
    @Nullable String time;
  }

  @Spec private @Nullable CommandSpec specification;

  @Parameters(
      arity = "0..1",
      paramLabel = "NODE",
      description = "The emitter's id, as pipeline.node. Not needed with --resume.")
  private @Nullable String nodeId;

  @ArgGroup private Start start = new Start();

  @Mixin private IdSuffixOption idSuffix = new IdSuffixOption();

  @Mixin private InputSuffixOption inputSuffixes = new InputSuffixOption();

  @Mixin private ConfirmationOption confirmation = new ConfirmationOption();

  @Option(
      names = "--before-revision",
      paramLabel = "N",
      description = "Only the records whose revision is below N.")
  private @Nullable Long beforeRevision;

  @Option(
      names = "--allow-partial",
      description =
          "Replay although the log no longer holds the start, or the warm-up is too short.")
  private boolean allowPartial;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "The most records per second. Default: no limit.")
  private @Nullable Long recordsPerSecond;

  @Option(
      names = "--rebuild-state",
      description = "Run stateful steps on temporary state, built from the preceding records.")
  private boolean rebuildState;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      description =
          "Build that state from only this much time, such as 1d. Default: all that is retained.")
  private @Nullable String warmUp;

  @Option(
      names = "--install-state",
      description = "Replace the live state by the rebuilt one, and replay up to that change.")
  private boolean installState;

  @Option(names = "--detach", description = "Return once the cluster has started the replay.")
  private boolean detach;

  @Option(
      names = "--resume",
      paramLabel = "ID",
      description = "Continue the replay with this id, which has failed or is cancelled.")
  private @Nullable String resumedId;

  @Override
  protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
    JsonNode replay =
        resumedId == null
            ? startReplay(api, terminal)
            : resumeReplay(api, terminal, ReplaysCommand.getPath(resumedId));
    if (detach) {
      ReplaysCommand.printReplays(terminal, replay, isJson());
      return 0;
    }
    return ReplaysCommand.followReplay(api, terminal, replay, isJson());
  }

  private JsonNode startReplay(ApiClient api, Terminal terminal) throws IOException {
    if (nodeId == null || (start.revision == null && start.time == null)) {
      throw new ParameterException(
          Objects.requireNonNull(specification).commandLine(),
          "Expected NODE with --from-revision or --from-time, or --resume ID");
    }
    ObjectNode body =
        ApiClient.createCommandBody()
            .put("node", nodeId)
            .put("fromRevision", start.revision)
            .put("fromTime", start.time)
            .put("beforeRevision", beforeRevision)
            .put("allowPartial", allowPartial)
            .put("recordsPerSecond", recordsPerSecond)
            .put("rebuildState", rebuildState)
            .put("warmUp", warmUp)
            .put("installState", installState);
    idSuffix.addToBody(body);
    inputSuffixes.addToBody(body);
    JsonNode plan = api.post("/v1/replays?dryRun=true", body);
    plan.path("notes").forEach(note -> terminal.printError(note.asString()));
    confirmation.requireConfirmation(
        terminal,
        "Replay %s record(s)%s under revision %s? The sink of %s may receive ids that it already has."
            .formatted(
                plan.path("remainingRecords"),
                rebuildState ? ", warm-up included," : "",
                plan.path("revision"),
                nodeId));
    return api.post("/v1/replays", body.set("revision", plan.path("revision")));
  }

  private JsonNode resumeReplay(ApiClient api, Terminal terminal, String path) throws IOException {
    confirmation.requireConfirmation(
        terminal, "Continue replay " + resumedId + " with its original options?");
    return api.post(path + "/resume", ApiClient.createCommandBody());
  }
}
