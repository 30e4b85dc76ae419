package dev.penstock.cli.repair;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.terminal.ConfirmationOption;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.graph.GraphJson;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code penstock backlog}. */
@Command(
    description =
        "Show or repair what an emitter or a junction has not finished. Every repair is audited.",
    subcommands = {
      BacklogCommand.Show.class,
      BacklogCommand.Redirect.class,
      BacklogCommand.Reprocess.class,
      BacklogCommand.Discard.class
    })
public final class BacklogCommand {
  @Command(name = "show", description = "List a node's backlog by ingestor and revision.")
  static final class Show extends NodeCommand {
    @Override
    protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
      JsonNode backlog = api.get(getPath("backlog"));
      if (isJson()) {
        terminal.printJson(backlog);
        return 0;
      }
      terminal.printTable(
          List.of("INGESTOR", "REVISIONS", "RECORDS", "BYTES", "AGE", "FORMAT", "DESTINATION"),
          backlog.path("segments").valueStream().map(Show::formatSegment).toList());
      for (JsonNode destination : backlog.path("destinations")) {
        if (destination.has("error")) {
          terminal.printLine(
              "%s record(s) wait for %s: %s"
                  .formatted(
                      destination.path("records"),
                      destination.path("destination").asString(),
                      destination.path("error").asString()));
        }
      }
      for (String flag : List.of("removed", "paused")) {
        if (backlog.path(flag).asBoolean()) {
          terminal.printLine(nodeId + " is " + flag + ".");
        }
      }
      if (!backlog.path("complete").asBoolean()) {
        terminal.printLine(
            "A log did not answer, has dropped entries or has too many windows to count, or a junction has yet to emit windows into an ended range, so the counts are lower bounds.");
      }
      return 0;
    }

    private static List<String> formatSegment(JsonNode segment) {
      return List.of(
          segment.path("ingestor").asString(),
          "from "
              + segment.path("fromRevision")
              + (segment.has("beforeRevision") ? ", before " + segment.path("beforeRevision") : ""),
          segment.path("records").toString(),
          segment.path("bytes").toString(),
          Math.round(segment.path("ageSeconds").asDouble()) + " s",
          segment.path("format").asString(),
          segment.path("discarded").asBoolean()
              ? "(discarded)"
              : segment.path("destination").asString());
    }
  }

  /** A repair of the segments that closed at or before a revision. */
  abstract static class Repair extends NodeCommand {
    private final String action;
    @Mixin private ConfirmationOption confirmation = new ConfirmationOption();

    @Option(
        names = "--before-revision",
        paramLabel = "N",
        description =
            "Only the backlog of logic that revision N or an earlier one replaced. Default: the current revision.")
    private @Nullable Long beforeRevision;

    Repair(String action) {
      this.action = action;
    }

    /** Completes the request {@code body}, and returns the question about {@code subject}. */
    abstract String prepareRequest(ObjectNode body, JsonNode backlog, String subject)
        throws IOException;

    /** Adds the options that the question does not depend on to the request {@code body}. */
    void addOptions(ObjectNode body) {}

    /** Returns whether the backlog under the current logic is included. */
    boolean includesCurrent() {
      return false;
    }

    @Override
    protected final int runCommand(ApiClient api, Terminal terminal) throws IOException {
      JsonNode backlog = api.get(getPath("backlog"));
      long revision = beforeRevision != null ? beforeRevision : backlog.path("revision").asLong();
      ObjectNode body = ApiClient.createCommandBody();
      addOptions(body);
      if (beforeRevision != null || !includesCurrent()) {
        body.put("beforeRevision", revision);
      }
      List<JsonNode> segments =
          backlog
              .path("segments")
              .valueStream()
              .filter(segment ->
                  includesCurrent()
                      || segment.path("beforeRevision").asLong(Long.MAX_VALUE) <= revision)
              .toList();
      long recordCount =
          segments.stream()
              .filter(segment -> !segment.path("discarded").asBoolean())
              .mapToLong(segment -> segment.path("records").asLong())
              .sum();
      body.set("revision", backlog.path("revision"));
      body.putArray("destinations")
          .addAll(
              segments.stream().map(segment -> segment.path("destination")).distinct().toList());
      String subject =
          "%s%s record(s) of %s%s"
              .formatted(
                  backlog.path("complete").asBoolean() ? "" : "at least ",
                  recordCount,
                  nodeId,
                  includesCurrent() ? "" : " from before revision " + revision);
      if (includesCurrent() && !backlog.path("complete").asBoolean()) {
        terminal.printError(
            "The count is incomplete. A partition that did not answer keeps its backlog of the current revision.");
      }
      confirmation.requireConfirmation(terminal, prepareRequest(body, backlog, subject));
      return printResult(terminal, api.post(getPath("backlog/" + action), body));
    }
  }

  /** A repair that can give the backlog another destination. */
  abstract static class Move extends Repair {
    @Option(
        names = {"--allow-reorder", "--force"},
        description = "Deliver the backlog although the sink may already have later records.")
    private boolean allowReorder;

    @Mixin private IdSuffixOption idSuffix = new IdSuffixOption();

    Move(String action) {
      super(action);
    }

    @Override
    final void addOptions(ObjectNode body) {
      body.put("allowReorder", allowReorder);
      idSuffix.addToBody(body);
    }
  }

  @Command(
      name = "redirect",
      description = "Deliver the backlog of earlier revisions to another sink, in its own format.")
  static final class Redirect extends Move {
    @Option(
        names = "--sink",
        paramLabel = "JSON",
        description = "The sink, as in a graph file. Default: the emitter's current sink.")
    private @Nullable String sinkJson;

    Redirect() {
      super("redirect");
    }

    @Override
    String prepareRequest(ObjectNode body, JsonNode backlog, String subject) throws IOException {
      if (sinkJson == null) {
        if (backlog.path("removed").asBoolean()) {
          throw new IOException(nodeId + " is removed, so it has no current sink; pass --sink");
        }
        return "Redirect " + subject + " to " + backlog.path("destination").asString() + "?";
      }
      try {
        body.set("sink", GraphJson.MAPPER.readTree(sinkJson));
      } catch (JacksonException e) {
        throw new IOException("--sink is not valid JSON: " + e.getOriginalMessage(), e);
      }
      return "Redirect " + subject + " to " + sinkJson + "?";
    }
  }

  @Command(
      name = "reprocess",
      description =
          "Deliver the backlog of earlier revisions with the current logic, format and sink.")
  static final class Reprocess extends Move {
    @Option(
        names = "--allow-mixed-revisions",
        description =
            "Reprocess although other routes or nodes downstream keep logic that has changed.")
    private boolean allowMixedRevisions;

    @Mixin private InputSuffixOption inputSuffixes = new InputSuffixOption();

    Reprocess() {
      super("reprocess");
    }

    @Override
    String prepareRequest(ObjectNode body, JsonNode backlog, String subject) {
      body.put("allowMixedRevisions", allowMixedRevisions);
      inputSuffixes.addToBody(body);
      return "Reprocess "
          + subject
          + " under the current revision"
          + (backlog.path("stateless").asBoolean()
              ? ", and its consumers' backlogs of the same revisions?"
              : "?");
    }
  }

  @Command(name = "discard", description = "Never deliver the backlog of earlier revisions.")
  static final class Discard extends Repair {
    @Option(
        names = "--all",
        description =
            "Also discard the backlog of the current revision, and of removed junctions upstream that have no other consumer.")
    private boolean all;

    Discard() {
      super("discard");
    }

    @Override
    boolean includesCurrent() {
      return all;
    }

    @Override
    String prepareRequest(ObjectNode body, JsonNode backlog, String subject) {
      body.put("all", all);
      if (all) {
        body.set("end", backlog.get("end"));
      }
      if (backlog.path("canDropRecords").asBoolean()) {
        body.put("dropRecords", true);
        return "Discard "
            + subject
            + "? Only consumers that were reprocessed, or are outside your token's scopes, will receive them through it.";
      }
      if (backlog.path("stateless").asBoolean()) {
        return "Discard the dead letters among "
            + subject
            + "? Its consumers still receive the records on which it does not fail, unless you pause it first.";
      }
      return "Discard "
          + subject
          + (all ? ", and the backlogs of removed junctions that have no other consumer?" : "?");
    }
  }
}
