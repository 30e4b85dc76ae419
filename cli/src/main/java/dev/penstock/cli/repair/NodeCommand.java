package dev.penstock.cli.repair;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.Terminal;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** A command on one node. */
abstract class NodeCommand extends ApiCommand {
  @Parameters(index = "0", paramLabel = "NODE", description = "The node's id, as pipeline.node.")
  String nodeId = "";

  /** Returns the path of the node's call {@code action}. */
  final String getPath(String action) {
    return "/v1/nodes/" + ApiClient.encode(nodeId) + "/" + action;
  }

  /** Prints the answer to a committed command, and returns 0. */
  final int printResult(Terminal terminal, JsonNode result) {
    if (isJson()) {
      terminal.printJson(result);
    } else {
      terminal.printLine("Committed.");
    }
    return 0;
  }
}
