package dev.penstock.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.connector.Connectors;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.Operation;
import dev.penstock.operator.step.JunctionCompiler;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class AliasCheckTest {
  private static final long LOG_ID = 1024;
  private static final List<NodePlacement> EMITTERS =
      IntStream.range(0, 40).mapToObj(AliasCheckTest::createEmitter).toList();

  @AutoClose private final ApiFixture api = new ApiFixture();
  private final List<Object> sampledServers = new ArrayList<>();

  @BeforeEach
  void configureAnswers() {
    api.answers.put(
        "getDestination", arguments -> ((JsonNode) arguments[0]).path("url").asString());
    api.answers.put("getCheckExecutor", _ -> (Executor) Runnable::run);
    api.answerWith("listNodes", _ -> EMITTERS);
    api.answerWith(
        "getStatus",
        arguments -> {
          sampledServers.add(arguments[0]);
          return createServerStatus(arguments[0].equals("s1") ? List.of(7, 39) : List.of());
        });
  }

  @Test
  void samplesEachServerOnceForAllAliasedEmitters() {
    assertThat(findConflicts("[::ffff:127.0.0.1]")).containsOnlyKeys("p.out7", "p.out39");
    assertThat(sampledServers).containsExactlyInAnyOrder("s0", "s1");
  }

  @Test
  void samplesNoServerWithoutAnAlias() {
    assertThat(findConflicts("127.0.0.2")).isEmpty();
    assertThat(sampledServers).isEmpty();
  }

  /** Checks a change that sets the sink host of all emitters to {@code newHost}. */
  private Map<String, String> findConflicts(String newHost) {
    RepairServices services =
        new RepairServices(
            api.createProxy(ControlClient.class),
            api.createProxy(Inspector.class),
            new JunctionCompiler(),
            api.createProxy(Connectors.class));
    String definition = "{\"sink\":{\"url\":\"http://%s:9000/out\"}}".formatted(newHost);
    return new AliasCheck(
            services,
            EMITTERS.stream()
                .<Operation>map(emitter -> new Operation.Put(emitter.nodeId(), definition, false))
                .toList())
        .findConflicts();
  }

  /** The emitter and its input log are on s0 for an even {@code index}, and otherwise on s1. */
  private static NodePlacement createEmitter(int index) {
    String server = "s" + index % 2;
    return new NodePlacement(
        "p.out" + index,
        (index + 2) * 1024L,
        NodeKind.EMITTER,
        false,
        false,
        List.of(new NodePlacement.Instance(server, List.of(server), 1, List.of())),
        List.of(new SliceItem.Location(LOG_ID, 1, server)),
        null,
        "http://127.0.0.1:9000/out");
  }

  private static Inspector.ServerStatus createServerStatus(List<Integer> laggingIndexes) {
    List<Inspector.Backlog> backlogs =
        laggingIndexes.stream()
            .map(index ->
                new Inspector.Backlog(
                    new CursorKey(EMITTERS.get(index).nodeKey(), LOG_ID, 1),
                    10,
                    100,
                    TimeUnit.SECONDS.toNanos(5),
                    0,
                    10))
            .toList();
    return new Inspector.ServerStatus(
        List.of(),
        List.of(new Inspector.LogUsage(LOG_ID, "p.in", 0, 0, 0, 0, backlogs, List.of(), Map.of())));
  }
}
