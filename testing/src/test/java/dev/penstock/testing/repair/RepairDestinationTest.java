package dev.penstock.testing.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ids and headers of repaired records after emitters have moved, on real processes. */
@SuppressWarnings("NullAway.Init")
final class RepairDestinationTest extends RepairFixture {
  private static final String SCALE = "{set: {value: value * 10}}";

  private int pipelineCount;
  private String name;
  private Pipeline pipeline;

  RepairDestinationTest() {
    super(1);
  }

  @BeforeEach
  void selectPipeline() {
    name = "p" + ++pipelineCount;
    pipeline = createPipeline(name);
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
    applyOperations(formatSplit(), formatEmitter("out", "split", name));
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
        formatSplit(),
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
        formatSplit(),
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

    assertThat(listOutputs()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"split,split:low", "split:low,split"})
  void replaysWithTheIdsOfAnInputThatHasOtherRoutes(String before, String after)
      throws IOException {
    pipeline.applyGraph(SCALE, "");
    applyOperations(formatSplit(), formatEmitter("out", "step','" + before, name));
    sendRecord(2);
    applyOperations(formatEmitter("out", "step','" + after, name));
    assertThat(runReplay()).doesNotContain("suffix");
    assertThat(listOutputs()).hasSize(2);
  }

  @Test
  void replaysWithTheInputSuffixesOfAnEmitterThatWasDeletedAndAddedAgain() throws IOException {
    pipeline.applyGraph(SCALE, name);
    applyOperations(formatEmitter("out", "step','source", name));
    sendRecord(2);
    applyOperations(formatDeletion("out"));
    applyOperations(formatEmitter("out", "step','source", name));
    assertThat(runReplay("--id-suffix=")).doesNotContain("suffix");
    assertThat(listOutputs()).hasSize(2);
  }

  @Test
  void asksForTheSuffixOfAnInputThatMayReplaceAnother() throws IOException {
    pipeline.applyGraph(SCALE, name);
    applyOperations(formatEmitter("out", "step','source", name));
    sendRecord(2);
    applyOperations(formatJunction("next", "source"), formatEmitter("out", "next','source", name));
    String option = "--input-suffix=%1$s.out/%1$s.next=".formatted(name);
    assertThat(runReplay("--id-suffix="))
        .contains("--input-suffix", name + ".out/" + name + ".next");
    assertThat(runReplay(option.replace(".next", ".step"))).contains("names no input");
    assertThat(runReplay(option + "/" + name + ".source")).contains("would repeat the ids");
    assertThat(runReplay(option)).doesNotContain("suffix");
    assertThat(listOutputs()).hasSize(2);
  }

  @Test
  void asksForTheSuffixOfAnInputThatBypassesADeletedMerge() throws IOException {
    pipeline.applyGraph(SCALE, "");
    applyOperations(formatJunction("merge", "step','source"), formatEmitter("out", "merge", name));
    sendRecord(2);
    applyOperations(formatDeletion("merge"), formatEmitter("out", "step", name));
    assertThat(runReplay()).contains("--input-suffix");
    assertThat(runReplay("--input-suffix=%1$s.out/%1$s.step=/%1$s.source".formatted(name)))
        .doesNotContain("suffix");
    assertThat(listOutputs()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'kind'", "'idSuffix':'','kind'", "'idSuffix':'/equal','kind'"})
  void givesNewIdsOnlyToTheRouteOfAnotherEmitter(String properties) throws IOException {
    String suffix = properties.contains("/equal") ? "/equal" : "";
    pipeline.applyGraph(SCALE, "");
    applyOperations(
        formatSplit(),
        formatJunction("scale", "split:default"),
        formatEmitter("low", "split:low", name).replace("'kind'", properties),
        formatEmitter("out", "scale", name).replace("'kind'", properties));
    List<String> ids = pipeline.sendValues(4, 5);
    waitUntil(() -> assertThat(listOutputs()).hasSize(2));
    applyOperations(formatJunction("scale", "split"), formatDeletion("low"));
    assertThat(runReplay()).contains("--id-suffix", "--input-suffix");
    runReplay(
        "--id-suffix=" + suffix,
        "--input-suffix=%1$s.scale/%1$s.split:low=/scaled".formatted(name));
    assertThat(listOutputs())
        .containsExactlyInAnyOrder(
            ids.getFirst() + suffix + "=4",
            ids.getLast() + suffix + "=50",
            ids.getFirst() + "/scaled" + suffix + "=40");
  }

  @Test
  void asksForASuffixToReprocessWithTheRouteOfADeletedEmitter() throws IOException {
    pipeline.applyGraph(SCALE, "");
    applyOperations(
        formatSplit(),
        formatJunction("scale", "split:low"),
        formatEmitter("high", "split:default", name),
        formatEmitter("out", "scale", name));
    pipeline.runJson("pause", name + ".out", "--yes");
    // Each partition has a backlog before the record of the other route.
    String ownId = pipeline.sendValues(1, 4).getFirst();
    String id = pipeline.sendValues(5, 5).getFirst();
    waitUntil(() -> assertThat(listOutputs()).hasSize(1));
    applyOperations(formatJunction("scale", "split"), formatDeletion("high"));
    assertThat(runReprocess()).contains("--id-suffix");
    runReprocess(
        "--id-suffix=", "--input-suffix=%1$s.scale/%1$s.split:default=/scaled".formatted(name));
    pipeline.runJson("resume", name + ".out", "--yes");
    waitUntil(() ->
        assertThat(listOutputs()).hasSize(6).contains(id + "=5", id + "/scaled=50", ownId + "=10"));
  }

  @Test
  void refusesToReprocessWithAStatedSuffixInsteadOfTheStoredOne() throws IOException {
    sink.setStatus(name, 503);
    pipeline.applyGraph(SCALE, name);
    String id = sendRecord(0);
    pipeline.applyGraph("{set: {value: value * 20}}", name);
    assertThat(runReprocess("--id-suffix=/fresh")).contains("second id", "Omit idSuffix");
    runReprocess();
    sink.setStatus(name, 200);
    waitUntil(() -> assertThat(listOutputs()).contains(id + "=20"));
    assertThat(listOutputs()).allMatch(output -> output.startsWith(id + "="));
  }

  @Test
  void keepsTheIdsOfTwoEmittersDistinctInALetterReplay() throws IOException {
    pipeline.applyGraph("{filter: 1 / (value - value) > 0}", name);
    String id = sendRecord(0);
    waitUntilLetterExists("step");
    pipeline.applyGraph(SCALE, name);
    applyOperations(formatJunction("scale", "step"), formatEmitter("second", "scale", name));
    String[] command = {"dead-letters", "replay", name + ".step", "--yes", "--id-suffix="};
    assertThat(pipeline.runCommand(command).err()).contains("the same ids");
    command[command.length - 1] += "/second";
    pipeline.runJson(command);
    assertThat(listOutputs()).containsExactlyInAnyOrder(id + "=10", id + "/second=100");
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

  /** Returns the error output. */
  private String runReplay(String... options) {
    return runRepair("replay %s.out --from-revision=1", options);
  }

  private String runReprocess(String... options) {
    return runRepair("backlog reprocess %s.out --allow-reorder --allow-mixed-revisions", options);
  }

  private String runRepair(String command, String... options) {
    String[] arguments = (command.replace("%s", name) + " --yes").split(" ", -1);
    return pipeline.runCommand(ObjectArrays.concat(arguments, options, String.class)).err();
  }

  private String formatSplit() {
    return "{'op':'put','node':'%s.split','definition':{'kind':'junction','inputs':['source'],'routes':[{'name':'low','when':'value < 5'}]}}"
        .formatted(name);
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

  private void applyOperations(String... operations) throws IOException {
    api.post(
        "/v1/changes",
        parseJson("{'id':'%s','operations':%s}".formatted(UUID.randomUUID(), List.of(operations))));
  }
}
