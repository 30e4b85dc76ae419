package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putEmitter;
import static dev.penstock.graph.TestGraph.putRelay;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdSuffixTest {
  private final TestGraph graph = new TestGraph();

  @BeforeEach
  void createGraph() {
    graph.commit(
        put("p.in", METERS), putRelay("p.copy", "in"), putEmitter("p.first", "http://a/x", "in"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsSuffixesThroughRenamesAndAMove(boolean isFromEarlierRelease) {
    graph.commit(putEmitter("p.second", "http://a/x", "in", "copy"));
    if (isFromEarlierRelease) {
      graph.makeSuffixesImplicit("p.second", List.of(graph.getNode("p.in").nodeKey()));
    }

    graph.commit(
        Operation.delete("p.copy"),
        put("p.buffer", "{'kind':'relay','inputs':['in'],'renamedFrom':'copy'}"),
        Operation.delete("p.second"),
        put(
            "p.other",
            "{'kind':'emitter','inputs':['in','buffer'],'renamedFrom':'second','sink':{'url':'http://a/y'}}"));

    assertThat(graph.getSuffixes("p.in", "p.other"))
        .containsExactly("/p.in/p.second", "/p.copy/p.second");
  }

  @Test
  void keepsSuffixesWhenTheIngestorIsRenamed() {
    graph.commit(putEmitter("p.added", "http://a/x", "copy"));

    graph.commit(
        Operation.delete("p.in"),
        put("p.meters", METERS.replace("{'kind'", "{'renamedFrom':'in','kind'")),
        putRelay("p.copy", "meters"),
        putEmitter("p.first", "http://a/x", "meters"));

    assertThat(graph.getSuffixes("p.meters", "p.first")).containsExactly("");
    assertThat(graph.getSuffixes("p.meters", "p.added")).containsExactly("/p.added");
  }

  @Test
  void numbersANameThatARenamedEmitterStillAppends() {
    graph.commit(putEmitter("p.second", "http://a/x", "in"));
    graph.commit(
        Operation.delete("p.second"),
        put(
            "p.third",
            "{'kind':'emitter','inputs':['in'],'renamedFrom':'second','sink':{'url':'http://a/x'}}"));

    graph.commit(putEmitter("p.second", "http://a/x", "in"));

    assertThat(graph.getSuffixes("p.in", "p.second")).containsExactly("/p.second.2");
  }

  @Test
  void suffixesOnlyTheAddedInputAndAvoidsTheSuffixesUpstream() {
    graph.commit(putRelay("p.both", "in", "copy"), putEmitter("p.first", "http://a/x", "both"));

    graph.commit(putEmitter("p.first", "http://a/x", "both", "copy"));

    assertThat(graph.getSuffixes("p.in", "p.first")).containsExactly("", "/p.copy.2");
  }

  @Test
  void appendsADeclaredSuffixUntilItIsRemoved() {
    graph.commit(putDeclaringEmitter("p.first", "http://a/x", "/raw"));
    assertThat(graph.getSuffixes("p.in", "p.first")).containsExactly("/raw");

    graph.commit(putEmitter("p.first", "http://a/x", "in"));
    assertThat(graph.getSuffixes("p.in", "p.first")).containsExactly("");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "raw", "/0", "/late", "/a/b", "/w~1"})
  void refusesADeclaredSuffixThatCanRepeatAnId(String suffix) {
    assertThat(graph.plan(putDeclaringEmitter("p.second", "http://a/x", suffix)))
        .isInstanceOfSatisfying(
            PlanResult.Invalid.class,
            invalid ->
                assertThat(invalid.problems())
                    .extracting(NodeProblem::property)
                    .containsExactly("idSuffix"));
  }

  @Test
  void letsAMirrorAtOtherBrokersDeclarePlainIds() {
    graph.commit(putEmitter("p.first", "kafka://a:1/t", "in"));

    graph.commit(putDeclaringEmitter("p.mirror", "kafka://b:1/t", ""));

    assertThat(graph.getSuffixes("p.in", "p.mirror")).containsExactly("");
  }

  private static Operation putDeclaringEmitter(String nodeId, String url, String suffix) {
    return put(
        nodeId,
        "{'kind':'emitter','inputs':['in'],'idSuffix':'%s','sink':{'url':'%s'}}"
            .formatted(suffix, url));
  }
}
