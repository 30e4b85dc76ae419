package dev.penstock.server;

import dev.penstock.client.protocol.Codecs;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.Encoder;
import dev.penstock.core.format.OutputBuffer;
import dev.penstock.engine.DataPlane;
import dev.penstock.ingest.IngestService;
import dev.penstock.log.ReplicaManager;
import dev.penstock.slice.SliceItem;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads and runs at start-up the code that a data server would otherwise first use while records
 * wait for a change or a failover.
 */
final class WarmUp {
  private static final int ROW_COUNT = 64;
  private static final int BATCH_COUNT = 10;
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  private WarmUp() {}

  /**
   * Initializes the data plane's classes. Compiled code that refers to an uninitialized class is
   * discarded when it first reaches it. Call this before any other thread can use those classes,
   * because concurrent initialization can deadlock.
   */
  static void initializeDataPlane() {
    for (Class<?> member :
        List.of(DataPlane.class, ReplicaManager.class, IngestService.class, SliceItem.class)) {
      initializePackage(member, member.getPackageName());
    }
    initializePackage(ConnectorRegistry.class, "dev.penstock.connectors.delivery");
  }

  static void runFormats() {
    Schema schema =
        Schema.of(
            new Field("key", FieldType.STRING, false),
            new Field("time", FieldType.TIMESTAMP, false),
            new Field("count", FieldType.INT, false),
            new Field("value", FieldType.DOUBLE, false));
    Batch batch =
        Batch.fromRows(
            schema,
            IntStream.range(0, ROW_COUNT)
                .mapToObj(row ->
                    List.<Object>of("key" + row, row * 1_000_000L, (long) row * row, row / 5.0 * 3))
                .toList());
    OutputBuffer output = new OutputBuffer();
    for (int i = 0; i < BATCH_COUNT; i++) {
      for (String format : List.of("json", "binary")) {
        Encoder encoder = Codecs.getEncoder(format, schema);
        output.reset();
        encoder.encodeBatch(batch, output);
        Batch decoded =
            Codecs.getDecoder(format, schema, DecodeOptions.DEFAULT)
                .decode(output.getArray(), 0, output.size());
        Batch merged = Batch.concatenate(List.of(decoded, batch));
        Records records = Records.of(new Origin(1, 0, 1, 0), merged, merged.columns().getFirst());
        encoder.encodeBody(
            List.of(BatchCodec.decodeRecords(BatchCodec.encodeRecords(records))), output);
      }
    }
  }

  /** Initializes the classes under {@code packageName} in the jar of {@code member}. */
  private static void initializePackage(Class<?> member, String packageName) {
    try {
      Path path = Path.of(member.getProtectionDomain().getCodeSource().getLocation().toURI());
      if (!Files.isRegularFile(path)) {
        return;
      }
      try (JarFile jar = new JarFile(path.toFile())) {
        for (JarEntry entry : jar.stream().toList()) {
          String name = entry.getName().replace('/', '.');
          if (name.startsWith(packageName) && name.endsWith(".class")) {
            String className = name.substring(0, name.lastIndexOf('.'));
            Class.forName(className, true, member.getClassLoader());
          }
        }
      }
    } catch (IOException | URISyntaxException | ClassNotFoundException e) {
      LOG.warn("Cannot preload packageName={}: {}", packageName, e.toString());
    }
  }
}
