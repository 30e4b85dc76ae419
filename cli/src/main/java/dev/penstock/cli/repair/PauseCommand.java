package dev.penstock.cli.repair;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.terminal.ConfirmationOption;
import dev.penstock.cli.terminal.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code penstock pause} and {@code penstock resume}. */
public abstract class PauseCommand extends NodeCommand {
  private final String action;
  private final String question;
  @Mixin private ConfirmationOption confirmation = new ConfirmationOption();

  private PauseCommand(String action, String question) {
    this.action = action;
    this.question = question;
  }

  /** {@code penstock pause}. */
  @Command(description = "Stop an emitter or a junction. Its backlog grows until it is resumed.")
  public static final class Pause extends PauseCommand {
    public Pause() {
      super("pause", "Its sources will be refused once the backlog reaches maxBacklog. Pause ");
    }
  }

  /** {@code penstock resume}. */
  @Command(description = "Let a paused or suspended emitter or junction continue.")
  public static final class Resume extends PauseCommand {
    public Resume() {
      super("resume", "Resume ");
    }
  }

  @Override
  protected final int runCommand(ApiClient api, Terminal terminal) throws IOException {
    confirmation.requireConfirmation(terminal, question + nodeId + "?");
    return printResult(terminal, api.post(getPath(action), ApiClient.createCommandBody()));
  }
}
