package dev.penstock.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "single",
        "single-binary",
        "redwater",
        "redwater-local",
        "eighth",
        "overload-pipeline",
        "overload-cluster",
        "acceptance",
        "soak",
        "keyed-state",
        "large-state",
        "burst",
        "thousand",
        "faults",
        "hostile",
        "fan-out",
        "demo"
      })
  void builtInWorkloadSchedulesItsSitesAndRate(String name) throws IOException {
    Workload workload = WorkloadFile.readWorkload(name, List.of());
    LoadPlan plan = new LoadPlan(workload);
    long warmupNanos = workload.warmup().toNanos();
    assertThat(workload.name()).isEqualTo(name);
    assertThat(IntStream.range(0, 7).map(part -> plan.listSites(part, 7).size()).sum())
        .isEqualTo(workload.load().sites());
    assertThat(
            (plan.countDueReadings(warmupNanos + 10_000_000_000L)
                    - plan.countDueReadings(warmupNanos))
                / 10.0)
        .isCloseTo(workload.load().rate(), withinPercentage(0.5));
  }

  @Test
  void appliesParentFileAndOverridesInOrder(@TempDir Path directory) throws IOException {
    Files.writeString(
        directory.resolve("base.yaml"), "{extends: single, warmup: 0s, load: {rate: 5, sites: 2}}");
    Path file =
        Files.writeString(
            directory.resolve("child.yaml"), "{extends: base.yaml, load: {rate: 1000}}");
    Workload workload =
        WorkloadFile.readWorkload(
            file.toString(),
            List.of("duration=10s", "load.bursts=[{at: 50%, duration: 2s, factor: 3}]"));
    LoadPlan plan = new LoadPlan(workload);
    assertThat(plan.countDueReadings(5_000_000_000L)).isEqualTo(5000);
    assertThat(plan.countDueReadings(Long.MAX_VALUE)).isEqualTo(14_000);
  }

  @ParameterizedTest
  @CsvSource({
    "load.rat=5, load.rat",
    "load.rate=0, load.rate",
    "warmup=5, warmup",
    "load.format=xml, xml",
    "graph.shapes=[ring], ring",
    "seed, PROPERTY=VALUE",
    "faults=[{at: 1s}], faults.action"
  })
  void namesInvalidParameter(String override, String expectedText) {
    assertThatThrownBy(() -> WorkloadFile.readWorkload("demo", List.of(override)))
        .hasMessageContaining(expectedText);
  }

  @Test
  void onlySlowSinksWaitAndAreLeftOutOfTheLatency() throws IOException {
    LoadPlan plan = new LoadPlan(WorkloadFile.readWorkload("fan-out", List.of("sinks.stalls=[]")));
    List<String> destinations = IntStream.range(0, 4000).mapToObj(i -> "sink/" + i).toList();
    List<String> slow =
        destinations.stream().filter(sink -> plan.getAcknowledgementDelayNanos(sink) > 0).toList();
    assertThat(slow).hasSizeBetween(150, 250);
    assertThat(destinations).filteredOn(sink -> plan.isDelayed(sink, 0, 0)).isEqualTo(slow);
  }

  @Test
  void changesInFlightEditDifferentPipelines() throws IOException {
    LoadPlan plan = new LoadPlan(WorkloadFile.readWorkload("demo", List.of("graph.pipelines=7")));
    ChangeGenerator generator =
        new ChangeGenerator(
            plan, new GraphBuilder(plan, List.of(new SinkEndpoint("sink:1", "http://sink:2"))));
    ChangeGenerator.Proposal wide = generator.proposeChange(Workload.ChangeKind.TWELVE_OPERATIONS);
    assertThat(wide.listOperations()).hasSize(12);
    assertThat(generator.proposeChange(Workload.ChangeKind.TWELVE_OPERATIONS).listOperations())
        .hasSize(12);
    assertThat(generator.proposeChange(Workload.ChangeKind.FILTER)).isNull();
    generator.finishChange(wide, true);
    assertThat(generator.proposeChange(Workload.ChangeKind.ROLLBACK).listOperations()).hasSize(2);
  }
}
