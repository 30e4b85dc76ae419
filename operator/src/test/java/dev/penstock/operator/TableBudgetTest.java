package dev.penstock.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.operator.step.JunctionCompiler;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableBudgetTest {
  private static final long MAX_TABLE_BYTES = 200_000;

  private final List<Integer> readVersions = new CopyOnWriteArrayList<>();
  private final JunctionCompiler compiler = new JunctionCompiler(this::readTable, MAX_TABLE_BYTES);

  @Test
  void evictsTheVersionsOfTheLargestPipelineAndLoadsThemAgain() {
    Junction idle = compileLookup(100, "small");
    List<Junction> versions =
        IntStream.range(0, 20).mapToObj(i -> compileLookup(i, "large")).toList();
    assertThat(
            compiler.getTableBytesByPipeline().values().stream().mapToLong(Long::longValue).sum())
        .isBetween(MAX_TABLE_BYTES / 2, MAX_TABLE_BYTES);

    WorkMeter shard = new WorkMeter(cost -> cost > 4_000_000);
    assertThatThrownBy(() -> shard.runMetered(() -> lookUpVersion(versions.getFirst())))
        .isInstanceOf(WorkMeter.StoppedException.class);
    for (int i = 0; i < versions.size(); i++) {
      assertThat(lookUpVersion(versions.get(i))).isEqualTo((long) i);
    }
    assertThat(lookUpVersion(idle)).isEqualTo(100L);
    assertThat(readVersions).containsOnlyOnce(100).filteredOn(version -> version == 0).hasSize(2);
  }

  @Test
  void reportsTablesThatWouldEvictEachOther() {
    List<Junction> junctions = IntStream.range(0, 5).mapToObj(i -> compileLookup(i, "p")).toList();

    assertThat(compiler.findTableShortage(junctions))
        .contains("5 lookup tables", "maxBytes=" + MAX_TABLE_BYTES);
    assertThat(compiler.findTableShortage(junctions.subList(0, 3))).isNull();
    assertThat(
            compiler.findTableShortage(
                IntStream.range(0, 5).mapToObj(_ -> compileLookup(0, "p")).toList()))
        .isNull();
  }

  private byte[] readTable(String hash) {
    int version = Integer.parseInt(hash);
    readVersions.add(version);
    return IntStream.range(0, 1000)
        .mapToObj(i -> "m" + i + "," + version)
        .collect(Collectors.joining("\n", "meter,version\n", "\n"))
        .getBytes(StandardCharsets.UTF_8);
  }

  private Junction compileLookup(int version, String pipeline) {
    String definition =
        "{steps: [{lookup: {table: 'sha256:%064d', key: 'meter', fields: {version: 'int'}}}]}"
            .formatted(version);
    return compiler.compile(
        JunctionFixture.parseJson(definition), JunctionFixture.SCHEMA, pipeline);
  }

  private static Object lookUpVersion(Junction junction) {
    Batch batch =
        Batch.fromRows(JunctionFixture.SCHEMA, List.of(JunctionFixture.createReading("m7", 0, 0)));
    Records input = Records.of(new Origin(1, 0, 1, 0), batch, batch.columns().getFirst());
    return junction.process(input, null).records().batch().getValue(0, batch.schema().size());
  }
}
