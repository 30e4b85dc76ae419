package dev.penstock.testing.repair;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.repair.RepairTest.parseJson;
import static dev.penstock.testing.repair.RepairTest.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ids and headers of repaired records after emitters have moved, on real processes. */
@SuppressWarnings("NullAway.Init")
final class RepairDestinationTest {
  private static final String SCALE = "{set: {value: value * 10}}";
  private static final AtomicInteger pipelineCount = new AtomicInteger();

  @TempDir private static Path directory;
  private static ApiClient api;
  private static RecordingSink sink;

  private final String name = "p" + pipelineCount.incrementAndGet();
  private final Pipeline pipeline = new Pipeline(directory, api, sink, name);

  @BeforeAll
  static void startCluster() throws IOException {
    sink = new RecordingSink();
    sink.setStatus("dead", 503);
    sink.setStatus("rejecting", 400);
    api = new ApiClient(LocalCluster.start(directory, 1, 1));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    LocalCluster.stop(directory);
    api.close();
    sink.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysWithTheIdsFromBeforeADeletion(boolean startsTogether) throws IOException {
    pipeline.applyGraph(SCALE, startsTogether ? "" : name);
    applyOperations(formatEmitter("out", "step", name), formatEmitter("raw", "source", name));
    String id = sendRecord(2);

    for (String node : List.of("raw", "out")) {
      applyOperations(formatDeletion(node));
      applyOperations(formatEmitter("out", "step", name), formatEmitter("raw", "source", name));
      replayWithSuffix(node, node.equals("raw") ? "/" + name + ".raw" : "");
      assertThat(listOutputs()).containsExactlyInAnyOrder(id + "=10", id + "/" + name + ".raw=1");
    }
  }

  @Test
  void replaysWithTheSuffixOfADeletedEmitterThatIsNowAlone() throws IOException {
    pipeline.applyGraph(SCALE, name);
    applyOperations(formatEmitter("raw", "source", name));
    applyOperations(formatDeletion("out"));
    String id = sendRecord(1);
    applyOperations(formatDeletion("raw"));
    applyOperations(formatEmitter("raw", "source", name));

    replayWithSuffix("raw", "/" + name + ".raw");

    assertThat(listOutputs()).containsExactly(id + "/" + name + ".raw=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysWithASuffixAtTheSinkOfAnotherEmitter(boolean removesOther) throws IOException {
    pipeline.applyGraph(SCALE, "rejecting");
    applyOperations(formatEmitter("raw", "source", name));
    String id = sendRecord(1);
    waitUntilLetterExists("out");
    if (removesOther) {
      applyOperations(formatDeletion("raw"));
    }
    applyOperations(formatEmitter("out", "step", name));

    assertThat(pipeline.runCommand("dead-letters", "replay", name + ".out", "--yes").err())
        .contains("--id-suffix");
    pipeline.runJson(
        "dead-letters", "replay", name + ".out", "--yes", "--id-suffix=/" + name + ".out");
    replayWithSuffix("out", "/" + name + ".out");

    assertThat(listOutputs()).containsExactly(id + "=1", id + "/" + name + ".out=10");
  }

  @Test
  void replaysALetterWithTheSuffixFromBeforeItsIngestorWasReplaced() throws IOException {
    pipeline.applyGraph("{filter: 1 / (value - value) > 0}", "");
    applyOperations(formatEmitter("raw", "source", name));
    applyOperations(formatEmitter("out", "step", name));
    String id = sendRecord(1);
    waitUntilLetterExists("step");
    applyOperations(
        formatDeletion("source"),
        "{'op':'put','node':'%s.source','definition':{'kind':'ingestor','key':'key','partitions':2,'schema':{'key':'string','value':'int'}}}"
            .formatted(name),
        "{'op':'put','node':'%s.step','definition':{'kind':'junction','inputs':['source'],'steps':[{'set':{'value':'10'}}]}}"
            .formatted(name));

    pipeline.runJson("dead-letters", "replay", name + ".step", "--yes");

    assertThat(listOutputs()).containsExactly(id + "=1", id + "/" + name + ".out=10");
  }

  @Test
  void replaysWithThePlainIdsOfAPredecessorWithTheSameInputs() throws IOException {
    pipeline.applyGraph(SCALE, name);
    String id = sendRecord(1);
    applyOperations(formatDeletion("out"));
    applyOperations(formatEmitter("second", "step", name));

    replayWithSuffix("second", "");

    assertThat(listOutputs()).containsExactly(id + "=10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"other','source", "source", "buffer"})
  void replaysWithThePlainIdsOfAPredecessorWithEquivalentInputs(String inputs) throws IOException {
    String id = sendRecordToMergingEmitter();
    applyOperations(
        formatDeletion("out"),
        "{'op':'put','node':'%s.buffer','definition':{'kind':'relay','inputs':['source']}}"
            .formatted(name),
        formatEmitter("second", inputs, name));

    replayWithSuffix("second", "");

    assertThat(listOutputs()).containsExactly(id + "=1");
  }

  @Test
  void replaysWithThePlainIdsOfAReturnedEmitterOfTwoIngestors() throws IOException {
    String id = sendRecordToMergingEmitter();
    applyOperations(
        formatEmitter("out", "source','other", "trial"), formatEmitter("scaled", "step", name));
    applyOperations(formatEmitter("out", "source','other", name));

    replayEmitter("out");

    assertThat(listOutputs()).containsExactly(id + "=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "unscaled"})
  void replaysWithTheIdsFromBeforeARenameBesideANewEmitter(String newName) throws IOException {
    pipeline.applyGraph(SCALE, "");
    applyOperations(formatEmitter("raw", "source", name));
    String id = sendRecord(1);
    applyOperations(
        formatDeletion("raw"),
        formatEmitter(newName, "source", name).replace("'kind'", "'renamedFrom':'raw','kind'"),
        formatEmitter("scaled", "step", name));

    replayEmitter(newName);
    replayWithSuffix("scaled", "/" + name + ".scaled");

    assertThat(listOutputs()).containsExactly(id + "=1", id + "/" + name + ".scaled=10");
  }

  @Test
  void replaysWithTheIdsOfAPredecessorWithOtherRoutes() throws IOException {
    pipeline.applyGraph(SCALE, "");
    applyOperations(
        "{'op':'put','node':'%s.split','definition':{'kind':'junction','inputs':['source'],'routes':[{'name':'low','when':'value < 5'}]}}"
            .formatted(name),
        formatEmitter("out", "split", name));
    String id = sendRecord(1);
    applyOperations(formatDeletion("out"), formatEmitter("second", "split:low", name));

    replayWithSuffix("second", "");

    assertThat(listOutputs()).containsExactly(id + "=1");
  }

  @Test
  void replaysWithTheIdsOfARenamedEmitterThatIsRestoredUnderItsFirstName() throws IOException {
    pipeline.applyGraph(SCALE, name);
    applyOperations(formatEmitter("raw", "source", name));
    applyOperations(
        formatDeletion("raw"),
        formatEmitter("plain", "source", name).replace("'kind'", "'renamedFrom':'raw','kind'"));
    String id = sendRecord(2);
    applyOperations(formatDeletion("plain"));
    applyOperations(formatEmitter("raw", "source", name));

    replayWithSuffix("raw", "/" + name + ".raw");

    assertThat(listOutputs()).containsExactlyInAnyOrder(id + "=10", id + "/" + name + ".raw=1");
  }

  @Test
  void asksForASuffixOnceAnEmitterReadsTheRouteOfAnother() throws IOException {
    pipeline.applyGraph(SCALE, "");
    applyOperations(
        "{'op':'put','node':'%s.split','definition':{'kind':'junction','inputs':['source'],'routes':[{'name':'low','when':'value < 5'}]}}"
            .formatted(name),
        formatEmitter("low", "split:low", name),
        formatEmitter("out", "split:default", name));
    String id = sendRecord(1);
    applyOperations(formatEmitter("out", "step", name));

    replayWithSuffix("out", "/scaled");

    assertThat(listOutputs()).containsExactly(id + "=1", id + "/scaled=10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"split", "split:low", "split:default','split:low"})
  void asksForASuffixOnceAJunctionReadsTheRouteOfADeletedEmitter(String inputs) throws IOException {
    pipeline.applyGraph(SCALE, "");
    applyOperations(
        "{'op':'put','node':'%s.split','definition':{'kind':'junction','inputs':['source'],'routes':[{'name':'low','when':'value < 5'}]}}"
            .formatted(name),
        formatJunction("scale", "split:default"),
        formatEmitter("low", "split:low", name),
        formatEmitter("out", "scale", name));
    String id = sendRecord(1);
    applyOperations(formatJunction("scale", inputs), formatDeletion("low"));

    replayWithSuffix("out", "/scaled");

    assertThat(listOutputs()).containsExactly(id + "=1", id + "/scaled=10");
  }

  @Test
  void replaysWithTheIdsOfAnInputThatWasDeletedAndAddedAgain() throws IOException {
    pipeline.applyGraph(SCALE, "");
    applyOperations(formatJunction("scale", "source"), formatEmitter("out", "scale", name));
    applyOperations(formatEmitter("out", "scale','source", name));
    sendRecord(2);
    applyOperations(formatDeletion("scale"), formatEmitter("out", "source", name));
    applyOperations(
        formatJunction("scale", "source"), formatEmitter("out", "scale','source", name));

    pipeline.runJson("replay", name + ".out", "--from-revision=1", "--yes");

    expectFailure("replay-2", () -> assertThat(listOutputs()).hasSize(2));
  }

  @Test
  void replaysWithAStatedSuffixInsteadOfTheStoredOne() throws IOException {
    pipeline.applyGraph(SCALE, name);
    String id = sendRecord(1);

    replayEmitter("out", "--id-suffix=/fresh");

    assertThat(listOutputs()).containsExactly(id + "=10", id + "/fresh=10");
  }

  @Test
  void replaysWithTheSuffixThatANewEmitterDeclares() throws IOException {
    pipeline.applyGraph(SCALE, name);
    String id = sendRecord(1);
    applyOperations(
        formatEmitter("raw", "source", name).replace("'kind'", "'idSuffix':'/raw','kind'"));

    replayEmitter("raw");

    assertThat(listOutputs()).containsExactly(id + "=10", id + "/raw=1");
  }

  @Test
  void replaysWithASuffixWhereAnotherEmitterHasReplayed() throws IOException {
    pipeline.applyGraph(SCALE, "trial");
    String id = sendRecord(0);
    applyOperations(formatEmitter("raw", "source", name));
    replayWithSuffix("raw", "");
    applyOperations(formatDeletion("raw"));
    applyOperations(formatEmitter("out", "step", name));

    replayWithSuffix("out", "/scaled");

    assertThat(listOutputs()).containsExactly(id + "=1", id + "/scaled=10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"edited", "live", "removed"})
  void deliversABacklogWithTheHeadersOfItsRedirect(String emitterState) throws IOException {
    sink.setStatus(name, 503);
    applyTag("wrong", emitterState.equals("removed") ? name : "dead");
    sendRecord(0);
    applyTag(
        emitterState.equals("edited") ? "north" : "south",
        emitterState.equals("removed") ? "" : name);
    redirectWithTag("north");
    if (emitterState.equals("edited")) {
      applyTag("south", name);
    }

    sink.requireTag(name, "north");
    sink.setStatus(name, 200);

    waitUntil(() -> assertThat(listOutputs()).hasSize(1));
  }

  @Test
  void keepsTheHeadersOfABacklogThatIsAlreadyAtTheCurrentSink() throws IOException {
    sink.setStatus(name, 503);
    applyTag("north", name);
    sendRecord(0);
    applyTag("north", "dead");
    pipeline.sendValues(2, 2);
    applyTag("south", name);
    pipeline.runJson("backlog", "redirect", "--id-suffix=", name + ".out", "--yes");

    sink.requireTag(name, "north");
    sink.setStatus(name, 200);

    waitUntil(() -> assertThat(sink.getValues(name, "value")).containsExactly(10L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctsTheHeadersOfARedirectWithThoseOfTheEmitter(boolean isRemoved) throws IOException {
    sink.setStatus(name, 503);
    applyTag("north", isRemoved ? name : "dead");
    sendRecord(0);
    applyTag("north", isRemoved ? "" : name);
    redirectWithTag("wrong");
    redirectWithTag("north");

    sink.requireTag(name, "north");
    sink.setStatus(name, 200);

    waitUntil(() -> assertThat(listOutputs()).hasSize(1));
  }

  private void redirectWithTag(String tag) {
    pipeline.runJson(
        "backlog",
        "redirect",
        "--id-suffix=",
        name + ".out",
        "--yes",
        "--sink",
        parseJson(
                "{'type':'http','url':'%s','headers':{'X-Tag':'%s'}}"
                    .formatted(sink.getUrl(name), tag))
            .toString());
  }

  private String sendRecordToMergingEmitter() throws IOException {
    pipeline.applyGraph(SCALE, "");
    applyOperations(
        "{'op':'put','node':'%s.other','definition':{'kind':'ingestor','key':'key','schema':{'key':'string','value':'int'}}}"
            .formatted(name),
        formatEmitter("out", "source','other", name));
    return sendRecord(1);
  }

  private void applyTag(String tag, String sinkPath) throws IOException {
    pipeline.sinkProperties = ", headers: {X-Tag: " + tag + "}";
    pipeline.applyGraph(SCALE, sinkPath);
  }

  private String sendRecord(int expectedOutputCount) throws IOException {
    String id = pipeline.sendValues(1, 1).getFirst();
    waitUntil(() -> assertThat(listOutputs()).hasSize(expectedOutputCount));
    return id;
  }

  private void waitUntilLetterExists(String node) {
    waitUntil(() ->
        assertThat(api.get("/v1/dead-letters?node=" + name + "." + node).path("records"))
            .hasSize(1));
  }

  private void replayWithSuffix(String node, String suffix) {
    assertThat(pipeline.runCommand("replay", name + "." + node, "--from-revision=1", "--yes").err())
        .contains("--id-suffix");
    replayEmitter(node, "--id-suffix=" + suffix);
  }

  private void replayEmitter(String node, String... options) {
    assertThat(
            pipeline
                .runJson(
                    Stream.concat(
                            Stream.of("replay", name + "." + node, "--from-revision=1", "--yes"),
                            Stream.of(options))
                        .toArray(String[]::new))
                .path("outputs")
                .asLong())
        .isOne();
  }

  private List<String> listOutputs() {
    return sink.getRecords(name).stream()
        .map(record -> record.path("_id").asString() + "=" + record.path("value"))
        .toList();
  }

  private String formatEmitter(String node, String input, String sinkPath) {
    return "{'op':'put','node':'%s.%s','definition':{'kind':'emitter','inputs':['%s'],'sink':{'type':'http','url':'%s'}}}"
        .formatted(name, node, input, sink.getUrl(sinkPath));
  }

  private String formatJunction(String node, String inputs) {
    return "{'op':'put','node':'%s.%s','definition':{'kind':'junction','inputs':['%s'],'steps':[{'set':{'value':'value * 10'}}]}}"
        .formatted(name, node, inputs);
  }

  private String formatDeletion(String node) {
    return "{'op':'delete','node':'%s.%s'}".formatted(name, node);
  }

  private static void applyOperations(String... operations) throws IOException {
    api.post(
        "/v1/changes",
        parseJson("{'id':'%s','operations':%s}".formatted(UUID.randomUUID(), List.of(operations))));
  }
}
