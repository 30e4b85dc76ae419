package dev.penstock.operator.step;

import dev.penstock.core.HeapBudget;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.InvalidDefinitionException;
import dev.penstock.operator.Junction;
import dev.penstock.operator.TableResolver;
import dev.penstock.operator.state.StateStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Compiles junction definitions. Thread-safe. It may block, so an event loop never calls it. */
public final class JunctionCompiler {
  private static final int WARM_UP_ROW_COUNT = 64;
  private static final int WARM_UP_BATCH_COUNT = 300;
  private static final String WARM_UP_DEFINITION =
      """
      {"steps": [
        {"filter": "value >= 0 && count % 10 != 1 || key.startsWith('x')"},
        {"set": {"scaled": "value * FACTOR + 1 - value / 2", "next": "key == 'x' ? count * 2 : count + 1"}},
        {"state": {"total": {"initial": 0, "update": "state.total + value"}}}],
       "routes": [{"name": "low", "when": "state.total < 100"}]}
      """;

  private final JunctionParser parser;
  private final TableCache tableCache;

  /** Creates a compiler that refuses {@code lookup} steps. */
  public JunctionCompiler() {
    this(hash -> {
      throw new IOException("This process has no lookup tables: hash=" + hash);
    });
  }

  public JunctionCompiler(TableResolver tables) {
    this(tables, HeapBudget.LOOKUP_TABLE_BYTES);
  }

  /**
   * Creates a compiler whose junctions keep at most about {@code maxTableBytes} of tables in
   * memory.
   */
  public JunctionCompiler(TableResolver tables, long maxTableBytes) {
    tableCache = new TableCache(maxTableBytes);
    parser = new JunctionParser(tables, tableCache);
  }

  /**
   * Returns the memory of the loaded lookup tables. Those of no running junction have the key "".
   */
  public Map<String, Long> getTableBytesByPipeline() {
    return tableCache.getBytesByPipeline();
  }

  /** Returns why the lookup tables of {@code junctions} cannot be in memory together, or null. */
  public @Nullable String findTableShortage(List<Junction> junctions) {
    return tableCache.findShortage(
        junctions.stream()
            .flatMap(junction -> ((StepJunction) junction).getLookupTables().stream())
            .collect(Collectors.toSet()));
  }

  /**
   * Compiles the properties {@code steps} and {@code routes} of {@code definition}.
   *
   * @throws InvalidDefinitionException with every problem
   */
  public Junction compile(JsonNode definition, Schema inputSchema) {
    return compile(definition, inputSchema, "");
  }

  /** Like {@link #compile(JsonNode, Schema)}, and charges lookup tables to {@code pipeline}. */
  public Junction compile(JsonNode definition, Schema inputSchema, String pipeline) {
    return parser.parseJunction(definition, inputSchema, false, pipeline);
  }

  /** Like {@link #compile}, but also refuses the mistakes that earlier releases accepted. */
  public Junction compileForPlan(JsonNode definition, Schema inputSchema) {
    return parser.parseJunction(definition, inputSchema, true, "");
  }

  /**
   * Returns, by the path of each expression, the fields whose null, 0 or malformed text makes it
   * fail.
   */
  public Map<String, Set<String>> mapFailureCauses(JsonNode definition, Schema inputSchema) {
    return parser.mapFailureCauses(definition, inputSchema);
  }

  /** Loads and exercises the compiler and the most used kernels, which all junctions share. */
  public void warmUp() {
    Records records = createWarmUpRecords();
    Junction.StateContext state = new Junction.StateContext(StateStore.create(), 0, 0);
    for (int i = 0; i < WARM_UP_BATCH_COUNT; i++) {
      compile(
              JsonMapper.shared()
                  .readTree(WARM_UP_DEFINITION.replace("FACTOR", Integer.toString(i))),
              records.batch().schema())
          .process(records, state);
      state.store().drainDelta();
    }
  }

  private static Records createWarmUpRecords() {
    Schema schema =
        Schema.of(
            new Field("key", FieldType.STRING, false),
            new Field("count", FieldType.INT, false),
            new Field("value", FieldType.DOUBLE, false));
    Batch batch =
        Batch.fromRows(
            schema,
            IntStream.range(0, WARM_UP_ROW_COUNT)
                .mapToObj(row -> List.<Object>of("key" + row % 40, row, row))
                .toList());
    return Records.of(new Origin(0, 0, 0, 0), batch, batch.columns().getFirst());
  }
}
