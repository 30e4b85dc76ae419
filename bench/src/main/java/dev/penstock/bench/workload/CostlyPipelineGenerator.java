package dev.penstock.bench.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import tools.jackson.databind.JsonNode;

/** Generates costly pipelines with random sizes. */
public final class CostlyPipelineGenerator {
  private static final String INGESTOR = LoadPlan.INGESTOR;
  private static final List<String> SLOW_PATTERNS =
      List.of("[a-z0-9]{1,1000}=", "[a-z0-9._]{1,64}@[a-z0-9.-]{1,255}", "([a-f]+[0-9]*){1,200}=");

  private final Workload.Hostile settings;
  private final CostlyPipeline.SinkUrls sinks;
  private final Random random;

  public CostlyPipelineGenerator(Workload workload, CostlyPipeline.SinkUrls sinks, long seed) {
    settings = workload.hostile();
    this.sinks = sinks;
    random = new Random(seed);
  }

  public CostlyPipeline generatePipeline(Workload.CostlyKind kind) {
    return switch (kind) {
      case EXPLODE -> generateExplode();
      case REGEX -> generateRegex();
      case CHAIN -> generateChain();
      case DIAMONDS -> generateDiamonds();
      case HUGE_REGEX -> generateHugeRegex();
      case LOOKUP_VERSIONS -> generateLookupVersions();
      case UNBOUNDED_STATE -> generateUnboundedState();
      case DEAD_SINKS -> generateDeadSinks();
      case PARTITIONS -> generatePartitions();
      case PRODUCER_IDS -> generateProducerIds();
      case DEAD_LETTERS -> generateDeadLetters();
      case MACROS -> generateMacros();
      case SLIDING_WINDOWS -> generateSlidingWindows();
    };
  }

  private CostlyPipeline generateExplode() {
    int elementCount = selectSize(1000, 10_000);
    int rowCount = Math.ceilDiv(selectSize(250_000, 500_000), elementCount);
    String steps =
        """
        {explode: {values: "s.split(';')", as: e}}, {drop: [s]}, {set: {e: "e.trim().replace(',', '.')"}},
        {set: {unit: "e.substring(e.indexOf(' ') + 1)", e: "double(e.split(' ')[0])"}}\
        """;
    return createPipeline(
        "elementCount=%d, rowCount=%d".formatted(elementCount, rowCount),
        buildLevels(1, 1, steps),
        createFeed(20, rowCount, 1, String.join(";", Collections.nCopies(elementCount, "1 W"))));
  }

  private CostlyPipeline generateRegex() {
    String pattern = SLOW_PATTERNS.get(random.nextInt(SLOW_PATTERNS.size()));
    int length = selectSize(1_000_000, 2_000_000);
    return createPipeline(
        "pattern=%s, length=%d".formatted(pattern, length),
        buildLevels(1, 1, "{set: {m: \"s.matches('%s')\"}}".formatted(pattern)),
        createFeed(20, 1, 1, generateText(length)));
  }

  private CostlyPipeline generateChain() {
    int junctionCount = selectSize(200, 250);
    int stepCount = random.nextInt(5, 21);
    String step = "{set: {s: \"s.trim().replace('a', 'b').substring(0, 1)\"}}";
    return createPipeline(
        "junctionCount=%d, stepCount=%d".formatted(junctionCount, stepCount),
        buildLevels(junctionCount, 1, String.join(", ", Collections.nCopies(stepCount, step))),
        createFeed(20, selectSize(5000, 10_000), 1, "x"));
  }

  private CostlyPipeline generateDiamonds() {
    int depth = selectSizeAroundLimit(13, 17, 32);
    return createPipeline(
        "depth=" + depth, buildLevels(depth, 2, "{set: {v: v + 1}}"), createFeed(20, 100, 1, "x"));
  }

  private CostlyPipeline generateHugeRegex() {
    int count = selectSizeAroundLimit(25, 45, 255);
    String pattern = "^(([a-z0-9]{1,N},){1,N};){1,N}$".replace("N", Integer.toString(count));
    return createPipeline(
        "pattern=" + pattern,
        buildLevels(1, 1, "{filter: \"s.matches('%s')\"}".formatted(pattern)),
        createFeed(20, 100, 1, (generateText(8) + ";").repeat(100)));
  }

  /** Stored tables are never deleted, so every pipeline of a run uses the same ones. */
  private CostlyPipeline generateLookupVersions() {
    int versionCount = random.nextInt(8, 13);
    int rowCount = (int) Math.ceil(1_000_000 * settings.scale());
    return new CostlyPipeline(
        "versionCount=%d, rowCount=%d".formatted(versionCount, rowCount),
        1,
        versionCount,
        (version, tables) -> {
          String table = tables.uploadTable(buildTable(version, rowCount));
          String step =
              "{lookup: {table: '%s', key: k, fields: {feeder: string, site: string, tariff: string, price: double}}}"
                  .formatted(table);
          Map<String, JsonNode> nodes = buildLevels(1, 1, step);
          nodes.put(
              GraphBuilder.OUTPUT_NODE,
              createEmitter(CostlyPipeline.FIRST_JUNCTION, sinks.hanging()));
          return nodes;
        },
        createFeed(100_000, 1, 1, "x"));
  }

  private CostlyPipeline generateUnboundedState() {
    String step =
        random.nextBoolean()
            ? "{deduplicate: {fields: [k], within: 7d}}"
            : "{state: {n: {initial: 0, update: state.n + 1}}}";
    String prefix = generateText(random.nextInt(32, 200));
    int rowCount = 2_000_000 / prefix.length();
    return createPipeline(
        "step=%s, keyLength=%d".formatted(step, prefix.length()),
        buildLevels(1, 1, step + ", {filter: v == 0}"),
        new CostlyPipeline.Feed(
            2,
            selectSize(400, 500),
            false,
            request -> buildBody(rowCount, row -> prefix + request + "-" + row + ",1,x")));
  }

  private CostlyPipeline generateDeadSinks() {
    int emitterCount = selectSize(2000, 4000);
    boolean isHanging = random.nextInt(4) == 0;
    Map<String, JsonNode> nodes =
        buildEmitters(emitterCount, "relay", isHanging ? sinks.hanging() : sinks.dead());
    nodes.put("relay", GraphBuilder.createNode("relay", List.of(INGESTOR), ""));
    return createPipeline(
        "emitterCount=%d, isHanging=%s".formatted(emitterCount, isHanging),
        nodes,
        createFeed(10, 5000, 1, generateText(40)));
  }

  private CostlyPipeline generatePartitions() {
    int partitionCount = selectSize(1024, 1024);
    int emitterCount = random.nextInt(10, 21);
    return new CostlyPipeline(
        "partitionCount=%d, emitterCount=%d".formatted(partitionCount, emitterCount),
        partitionCount,
        1,
        (_, _) -> buildEmitters(emitterCount, INGESTOR, sinks.healthy()),
        createFeed(10, 5000, 1, "x"));
  }

  private CostlyPipeline generateProducerIds() {
    int partitionCount = selectSize(16, 64);
    int sourceCount = selectSize(128, 512);
    return new CostlyPipeline(
        "partitionCount=%d, sourceCount=%d".formatted(partitionCount, sourceCount),
        partitionCount,
        1,
        (_, _) -> buildLevels(1, 1, "{filter: v == 0}"),
        new CostlyPipeline.Feed(
            sourceCount, Long.MAX_VALUE, true, request -> buildBody(1, _ -> request + ",1,x")));
  }

  private CostlyPipeline generateDeadLetters() {
    int length = random.nextInt(20, 2000);
    return createPipeline(
        "length=" + length,
        buildLevels(1, 1, "{set: {x: 1 / v}}"),
        createFeed(selectSize(300, 600), 1_500_000 / (length + 10), 0, generateText(length)));
  }

  /** The state gives the junction a log, and so a backlog that outlives its deletion. */
  private CostlyPipeline generateMacros() {
    int length = selectSize(50, 90);
    return createPipeline(
        "length=" + length,
        buildLevels(
            1,
            1,
            """
            {filter: "s.split('').all(a, s.split('').all(b, a + b != k))"},
            {state: {n: {initial: 0, update: state.n + 1}}}\
            """),
        createFeed(50, selectSize(5000, 20_000), 1, generateText(length)));
  }

  private CostlyPipeline generateSlidingWindows() {
    int windowCount = selectSize(500, 1000);
    int keyCount = selectSize(1000, 5000);
    String steps =
        """
        {set: {time: "timestamp('2020-01-01T00:00:00Z')"}},
        {window: {time: time, size: %ds, slide: 1s, aggregates: {total: {sum: v}}}}\
        """
            .formatted(windowCount);
    return createPipeline(
        "windowCount=%d, keyCount=%d".formatted(windowCount, keyCount),
        buildLevels(1, 1, steps),
        createFeed(20, keyCount, 1, "x"));
  }

  private static CostlyPipeline createPipeline(
      String parameters, Map<String, JsonNode> nodes, CostlyPipeline.Feed feed) {
    return new CostlyPipeline(parameters, 1, 1, (_, _) -> nodes, feed);
  }

  /** Returns levels of {@code width} junctions that each read the whole previous level. */
  private Map<String, JsonNode> buildLevels(int levelCount, int width, String steps) {
    Map<String, JsonNode> nodes = new LinkedHashMap<>();
    List<String> inputs = List.of(INGESTOR);
    for (int level = 0; level < levelCount; level++) {
      List<String> names = new ArrayList<>();
      for (int index = 0; index < width; index++) {
        names.add("j" + level + "-" + index);
        nodes.put(
            names.getLast(), GraphBuilder.createNode("junction", inputs, "steps: [" + steps + "]"));
      }
      inputs = names;
    }
    nodes.put(GraphBuilder.OUTPUT_NODE, createEmitter(String.join(",", inputs), sinks.healthy()));
    return nodes;
  }

  private static Map<String, JsonNode> buildEmitters(int count, String input, String url) {
    Map<String, JsonNode> nodes = new LinkedHashMap<>();
    for (int index = 0; index < count; index++) {
      nodes.put(GraphBuilder.OUTPUT_NODE + index, createEmitter(input, url + "/" + index));
    }
    return nodes;
  }

  /** {@code inputs} are separated by commas. */
  static JsonNode createEmitter(String inputs, String url) {
    return GraphBuilder.parseNode(
        "kind: emitter, inputs: [%s], sink: {type: http, url: '%s'}".formatted(inputs, url));
  }

  private static CostlyPipeline.Feed createFeed(
      long requestCount, int rowCount, int value, String text) {
    String body = buildBody(rowCount, row -> "meter-" + row + "," + value + "," + text);
    return new CostlyPipeline.Feed(1, requestCount, false, _ -> body);
  }

  private static String buildBody(int rowCount, IntFunction<String> rows) {
    return buildCsv("k,v,s", rowCount, rows);
  }

  private static String buildTable(int version, int rowCount) {
    return buildCsv(
        "k,feeder,site,tariff,price",
        rowCount,
        row ->
            "meter-"
                + row
                + ",feeder-"
                + (row % 5000)
                + ",site-"
                + (row % 90_000)
                + ",tariff-"
                + (row % 17)
                + ","
                + version
                + "."
                + (row % 100));
  }

  private static String buildCsv(String header, int rowCount, IntFunction<String> rows) {
    StringBuilder text = new StringBuilder(header).append('\n');
    for (int row = 0; row < rowCount; row++) {
      text.append(rows.apply(row)).append('\n');
    }
    return text.toString();
  }

  private String generateText(int length) {
    byte[] bytes = new byte[Math.ceilDiv(length, 2)];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** Returns a size up to {@code limit}, or in a quarter of the calls one above it. */
  private int selectSizeAroundLimit(int minimum, int limit, int maximum) {
    return random.nextInt(4) == 0 ? selectSize(limit + 1, maximum) : selectSize(minimum, limit);
  }

  /** Returns a number from {@code minimum} to {@code maximum}, multiplied by the scale. */
  private int selectSize(int minimum, int maximum) {
    return (int) Math.ceil(random.nextInt(minimum, maximum + 1) * settings.scale());
  }
}
