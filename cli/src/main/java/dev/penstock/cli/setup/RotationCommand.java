package dev.penstock.cli.setup;

import dev.penstock.cli.terminal.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** A subcommand of {@code penstock cluster} that runs a step of a {@link Rotation}. */
@SuppressWarnings("NullAway.Init")
abstract class RotationCommand implements Callable<Integer> {
  private static final String LAST_STEP =
      "Then run 'cluster finish-rotation' to revoke what was replaced.";

  @Spec private CommandSpec spec;

  @Option(
      names = "--dir",
      defaultValue = "penstock-cluster",
      paramLabel = "DIRECTORY",
      description = "The directory of 'cluster init' or 'local start'. Default: ${DEFAULT-VALUE}.")
  private Path directory;

  @Option(names = "--force", description = "Continue without the servers that are not ready.")
  private boolean isForced;

  /** Runs the step, and returns what to tell the operator. */
  abstract String runStep(Rotation rotation) throws IOException;

  @Override
  public final Integer call() throws IOException {
    Terminal terminal = new Terminal(spec.commandLine());
    terminal.printLine(runStep(new Rotation(new ClusterSetup(directory), terminal, isForced)));
    return 0;
  }

  @Command(name = "rotate-token", description = "Add a new administrator token beside the old.")
  static final class RotateToken extends RotationCommand {
    @Override
    String runStep(Rotation rotation) throws IOException {
      rotation.rotateToken();
      return "Give cluster.json, which has the new token, to its users. " + LAST_STEP;
    }
  }

  @Command(name = "rotate-certificate", description = "Issue new keys and certificates to servers.")
  static final class RotateCertificate extends RotationCommand {
    @Parameters(paramLabel = "SERVER", description = "Default: every server.")
    private List<String> servers = new ArrayList<>();

    @Override
    String runStep(Rotation rotation) throws IOException {
      rotation.rotateCertificates(servers);
      return "Copy the directories of these servers to their hosts; no restart is needed. "
          + LAST_STEP;
    }
  }

  @Command(
      name = "rotate-authority",
      description = "Add a new authority beside the old, and issue its certificates.")
  static final class RotateAuthority extends RotationCommand {
    @Override
    String runStep(Rotation rotation) throws IOException {
      rotation.rotateAuthority();
      return "Give cluster.json, which has both authorities, to every client. After that, copy each server's directory to its host; no restart is needed. "
          + LAST_STEP;
    }
  }

  @Command(
      name = "revoke-server",
      description = "Exclude a server at once, by revoking its certificates.")
  static final class RevokeServer extends RotationCommand {
    @Parameters(paramLabel = "SERVER", description = "The server's name.")
    private String server = "";

    @Override
    String runStep(Rotation rotation) throws IOException {
      rotation.revokeServer(server);
      return "Revoked %s, and removed it from cluster.json. If its files may be stolen, also rotate the token and the authority."
          .formatted(server);
    }
  }

  @Command(
      name = "finish-rotation",
      description = "Revoke the tokens, certificates and authorities that were replaced.")
  static final class FinishRotation extends RotationCommand {
    @Override
    String runStep(Rotation rotation) throws IOException {
      List<String> revoked = rotation.finishRotation();
      return revoked.isEmpty()
          ? "Nothing waits for its revocation."
          : "Revoked " + String.join(" and ", revoked) + ".";
    }
  }
}
