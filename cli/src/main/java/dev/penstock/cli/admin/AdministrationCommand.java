package dev.penstock.cli.admin;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.Terminal;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code penstock admin}. */
@Command(
    description = "Administer servers and primaries. Every action is audited.",
    subcommands = {
      AdministrationCommand.Drain.class,
      AdministrationCommand.Undrain.class,
      AdministrationCommand.Decommission.class,
      AdministrationCommand.DeclareLost.class,
      AdministrationCommand.Move.class,
      AdministrationCommand.Rebalance.class,
      AdministrationCommand.FinalizeUpgrade.class,
      AdministrationCommand.ForceActivation.class,
      AdministrationCommand.AbandonSource.class,
      AdministrationCommand.Audit.class
    })
public final class AdministrationCommand {
  /** An action on one server. {@code question} precedes the server's name. */
  abstract static class ServerAction extends AuditedCommand {
    private final String action;
    private final String question;

    @Parameters(paramLabel = "SERVER", description = "The server's name.")
    private String server = "";

    ServerAction(String action, String question) {
      this.action = action;
      this.question = question;
    }

    @Override
    final Request createRequest() {
      return Request.post(
          question + " " + server + "?", "/v1/servers/" + ApiClient.encode(server) + "/" + action);
    }
  }

  @Command(name = "drain", description = "Move all primaries and replicas off a server.")
  static final class Drain extends ServerAction {
    Drain() {
      super("drain", "Move everything off");
    }
  }

  @Command(
      name = "undrain",
      description = "Let a drained server hold primaries and replicas again.")
  static final class Undrain extends ServerAction {
    Undrain() {
      super("undrain", "Stop draining");
    }
  }

  @Command(name = "decommission", description = "Forget a server that is drained and stopped.")
  static final class Decommission extends ServerAction {
    Decommission() {
      super("decommission", "Decommission");
    }
  }

  @Command(
      name = "declare-lost",
      description = "Let logs recover without a server that will not return.")
  static final class DeclareLost extends ServerAction {
    DeclareLost() {
      super(
          "declare-lost", "Records that no other intact disk holds will be lost. Continue without");
    }
  }

  @Command(name = "move", description = "Move the primary of a node that is not pinned.")
  static final class Move extends AuditedCommand {
    @Parameters(index = "0", paramLabel = "NODE", description = "The node's id.")
    private String nodeId = "";

    @Parameters(index = "1", paramLabel = "SERVER", description = "The new primary.")
    private String server = "";

    @Option(
        names = "--instance",
        paramLabel = "INDEX",
        description = "The partition or instance. Default: 0.")
    private int instanceIndex;

    @Override
    Request createRequest() {
      return new Request(
          "Move " + nodeId + " to " + server + "?",
          "POST",
          "/v1/nodes/" + ApiClient.encode(nodeId) + "/move",
          ApiClient.createCommandBody().put("server", server).put("instance", instanceIndex));
    }
  }

  @Command(name = "rebalance", description = "Even out the primaries among the servers.")
  static final class Rebalance extends AuditedCommand {
    @Override
    Request createRequest() {
      return Request.post("Rebalance the primaries?", "/v1/cluster/rebalance");
    }
  }

  @Command(
      name = "finalize-upgrade",
      description = "Start using the formats and features of the release that all servers run.")
  static final class FinalizeUpgrade extends AuditedCommand {
    @Override
    Request createRequest() {
      return Request.post(
          "No server can be downgraded afterwards. Finalize the upgrade?",
          "/v1/cluster/finalize-upgrade");
    }
  }

  @Command(
      name = "force-activation",
      description = "Activate a revision although a partition in its scope is lost.")
  static final class ForceActivation extends AuditedCommand {
    @Parameters(paramLabel = "REVISION", description = "A committed revision.")
    private long revision;

    @Override
    Request createRequest() {
      return Request.post(
          "A partition that is still running could accept records under the old logic, and a replaced ingestor could store retries twice until its former partitions return. Activate revision "
              + revision
              + "?",
          "/v1/revisions/" + revision + "/force-activation");
    }
  }

  @Command(
      name = "abandon-source",
      description = "Forget a removed source that cannot acknowledge its last messages.")
  static final class AbandonSource extends AuditedCommand {
    @Parameters(paramLabel = "INGESTOR", description = "The ingestor that had the source.")
    private String nodeId = "";

    @Override
    Request createRequest() {
      return Request.post(
          "A later ingestor could append its last messages again. Abandon the source of "
              + nodeId
              + "?",
          "/v1/nodes/" + ApiClient.encode(nodeId) + "/abandon-source");
    }
  }

  @Command(name = "audit", description = "List the administrative actions, newest first.")
  static final class Audit extends ApiCommand {
    @Option(names = "--limit", paramLabel = "N", description = "Default: 100.")
    private int limit = 100;

    @Override
    protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
      return printList(
          terminal,
          api.get("/v1/audit?limit=" + limit),
          "records",
          List.of("time", "author", "action"));
    }
  }
}
