package dev.penstock.testing.simulator;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.Guard;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * One seed of a guarded change whose effect is known, with later edits and faults. A guard must
 * never revert a harmless change or pass a harmful one, and must decide if nothing interferes.
 */
final class GuardRun {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int BURST_RECORD_COUNT = 12_000;

  /** Each batch has the values 0 to 99, and only the first record of a burst has this one. */
  private static final long RARE_VALUE = 500;

  private static final Schema SCHEMA =
      Schema.of(
          new Field("key", FieldType.STRING, false), new Field("value", FieldType.INT, false));

  /** An edit of {@code p.step}. */
  private enum Edit {
    ADDED_FIELD(false, "{'set': {'twice': 'value * 2'}}"),
    SMALL_DROP(false, "{'filter': 'value % 100 != 1'}"),
    UPPER_LIMIT(false, "{'filter': 'value < 1000'}"),
    LARGE_DROP(true, "{'filter': 'value >= 60'}"),
    RARE_FAILURE(true, "{'filter': '1 / (value - " + RARE_VALUE + ") < 2'}"),
    REJECTIONS(true, "{'set': {'value': 'value % 2 == 0 ? 13 : value'}}");

    final boolean isHarmful;
    final String step;

    Edit(boolean isHarmful, String step) {
      this.isHarmful = isHarmful;
      this.step = step;
    }
  }

  /** What another operator commits while the guard watches. */
  private enum LaterEdit {
    NONE,
    DESCRIPTION,
    SCALED_UPSTREAM,
    DROP_DOWNSTREAM
  }

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final ScriptedCluster script;
  private final FaultSchedule faults;
  private final Edit edit;
  private final LaterEdit laterEdit;
  private final boolean hasFaults;
  private final boolean replacesEmitter;

  /**
   * Steps before the edited one, which can have state and select by it, or fail on 1% of the
   * records.
   */
  private final String firstSteps;

  /** Whether another branch fails on {@link #RARE_VALUE}, with and without the change. */
  private final boolean hasFailingBranch;

  private long partitionId;
  private long nextSequence;
  private int recordCount;
  private int pendingCount;
  private boolean isStopped;

  private GuardRun(long seed) {
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    cluster = SimulatedCluster.createWithDefaultExecution(simulation, 4);
    script = new ScriptedCluster(cluster);
    faults = new FaultSchedule(cluster);
    // A step of the leader's clock ends the duration before the load.
    faults.stepsClocks = false;
    edit = Edit.values()[random.nextInt(Edit.values().length)];
    laterEdit = random.nextBoolean() ? LaterEdit.NONE : LaterEdit.values()[random.nextInt(1, 4)];
    hasFaults = random.nextBoolean();
    hasFailingBranch = seed % 2 == 1;
    replacesEmitter = random.nextInt(3) == 0;
    firstSteps =
        (random.nextBoolean() ? "{'filter': '1 / (value - 99) < 2'}, " : "")
            + (random.nextBoolean()
                ? "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, "
                    + (seed % 3 == 0 ? "" : "{'filter': 'state.n > 0'}, ")
                : "");
  }

  /** Runs a seed, and throws an error that describes the run on any violation. */
  static ClusterRun.Summary runSeed(long seed) {
    GuardRun run = new GuardRun(seed);
    try {
      return run.runPhases();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "%s; edit=%s, laterEdit=%s, replacesEmitter=%s, hasFaults=%s, firstSteps=%s\n%s"
              .formatted(
                  e,
                  run.edit,
                  run.laterEdit,
                  run.replacesEmitter,
                  run.hasFaults,
                  run.firstSteps,
                  String.join("\n", run.faults.getLog())),
          e);
    }
  }

  private ClusterRun.Summary runPhases() {
    String pass = "{'filter': 'value >= 0'}";
    script.applyChange(
        List.of(
            createNode(
                "p.in",
                "'kind': 'ingestor', 'key': 'key', 'schema': {'key': 'string', 'value': 'int'}"),
            createJunction("first", "in", pass, ""),
            createJunction("step", "first", firstSteps + pass, ""),
            createJunction("last", "step", pass, ""),
            createEmitter("p.out")));
    if (hasFailingBranch) {
      script.applyChange(List.of(createJunction("branch", "first", Edit.RARE_FAILURE.step, "")));
    }
    partitionId = script.getNode("p.in").nodeKey();
    sendBatches();
    simulation.runFor(Duration.ofSeconds(2));

    List<Operation> operations =
        new ArrayList<>(List.of(createJunction("step", "first", firstSteps + edit.step, "")));
    if (replacesEmitter) {
      operations.addAll(List.of(Operation.delete("p.out"), createEmitter("p.other")));
    }
    submitChange("guarded", operations, Guard.createWatching("12s", 0.2, List.of()));
    simulation.runUntil(() -> pendingCount == 0, TIMEOUT);
    simulation.runFor(Duration.ofMillis(random.nextInt(1500)));
    appendValues(
        LongStream.concat(LongStream.of(RARE_VALUE), createValues(BURST_RECORD_COUNT)), () -> {});
    simulation.runFor(Duration.ofMillis(50));
    if (hasFaults) {
      faults.start();
    }
    switch (laterEdit) {
      case NONE -> {}
      case DESCRIPTION -> submitLater(createJunction("first", "in", pass, ", 'description': 'a'"));
      case SCALED_UPSTREAM ->
          submitLater(createJunction("first", "in", "{'set': {'value': 'value * 1000'}}", ""));
      case DROP_DOWNSTREAM ->
          submitLater(createJunction("last", "step", "{'filter': 'value < 5'}", ""));
    }
    simulation.runFor(Duration.ofSeconds(random.nextInt(5, 20)));
    faults.heal();
    long deadlineNanos = simulation.getNowNanos() + TIMEOUT.toNanos();
    while (getGuard().state() == Guard.State.WATCHING && simulation.getNowNanos() < deadlineNanos) {
      simulation.runFor(Duration.ofSeconds(1));
    }
    isStopped = true;
    simulation.runUntil(() -> pendingCount == 0, TIMEOUT);
    checkVerdict(getGuard());
    return new ClusterRun.Summary(
        simulation.getTraceHash(),
        recordCount,
        cluster.history.outputs.size(),
        2,
        faults.getLog().size());
  }

  private void checkVerdict(Guard guard) {
    Guard.State expectedState = edit.isHarmful ? Guard.State.REVERTED : Guard.State.PASSED;
    boolean isConfounded = laterEdit != LaterEdit.NONE && laterEdit != LaterEdit.DESCRIPTION;
    // A later edit can also hide a harmful change's effect on all later records.
    Set<Guard.State> allowedStates =
        isConfounded && edit.isHarmful && edit != Edit.RARE_FAILURE
            ? Set.of(Guard.State.REVERTED, Guard.State.FAILED, Guard.State.PASSED)
            : isConfounded || hasFaults
                ? Set.of(expectedState, Guard.State.FAILED)
                : Set.of(expectedState);
    if (!allowedStates.contains(guard.state())) {
      throw new AssertionError("The guard ended as " + guard.state() + ": " + guard.reason());
    }
    Map<String, String> definitions =
        cluster.await(member -> member.control().getGraph(null)).definitionJsonByNodeId();
    RunChecker.requireEqual(
        "whether the change is reverted",
        guard.state() == Guard.State.REVERTED,
        definitions.get("p.step").contains("value >= 0"));
  }

  private Guard getGuard() {
    ChangeView change = cluster.await(member -> member.control().getChange("guarded"));
    return Objects.requireNonNull(change.guard());
  }

  private void submitLater(Operation operation) {
    submitChange("later", List.of(operation), null);
  }

  private void submitChange(String id, List<Operation> operations, Guard guard) {
    pendingCount++;
    cluster.submitUntilActive(
        new ChangeRequest(
            id,
            "operator",
            "",
            null,
            List.of(),
            null,
            false,
            operations,
            List.of(),
            false,
            false,
            false,
            guard),
        _ -> pendingCount--);
  }

  private void sendBatches() {
    if (!isStopped) {
      appendValues(
          createValues(100),
          () -> simulation.schedule(Duration.ofMillis(random.nextInt(400)), this::sendBatches));
    }
  }

  private static LongStream createValues(int count) {
    return LongStream.range(0, count).map(index -> index % 100);
  }

  /** Each request has a producer of its own, so that a burst need not wait for a batch. */
  private void appendValues(LongStream values, Runnable onAccepted) {
    Batch batch =
        Batch.fromRows(SCHEMA, values.mapToObj(value -> List.<Object>of("k", value)).toList());
    recordCount += batch.rowCount();
    cluster.appendUntilAccepted(
        new AppendRequest(partitionId, "source-" + nextSequence++, 0, -1, 0, batch),
        _ -> onAccepted.run());
  }

  private static Operation createJunction(
      String name, String input, String steps, String properties) {
    return createNode(
        "p." + name,
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [%s]%s"
            .formatted(input, steps, properties));
  }

  private static Operation createEmitter(String nodeId) {
    return createNode(
        nodeId,
        "'kind': 'emitter', 'inputs': ['last'], 'onReject': 'deadLetter', 'sink': {'type': 'simulated', 'destination': 0}");
  }

  private static Operation createNode(String nodeId, String properties) {
    return Operation.put(nodeId, ("{" + properties + "}").replace('\'', '"'));
  }
}
