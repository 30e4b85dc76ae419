package dev.penstock.cli.source;

import dev.penstock.client.IngestorLayout;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.FieldBinding;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.FormatException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one input to one ingestor, each record under the schema that accepts it. Not thread-safe.
 */
final class Sender {
  /** The number of records that this run sent, and that earlier runs had sent. */
  record Result(long sentCount, long skippedCount) {}

  private final Destination destination;
  private final Path path;
  private final InputOptions options;
  private final Consumer<String> progress;
  private final IngestorLayout layout;

  Sender(
      Destination destination,
      Path path,
      @Nullable String formatName,
      Map<String, String> parameters,
      Consumer<String> progress)
      throws IOException {
    this.destination = destination;
    this.path = path;
    this.progress = progress;
    var _ = DecodeOptions.parse(parameters);
    options = new InputOptions(formatName, Map.copyOf(parameters));
    layout = destination.fetchLayout();
  }

  static String createProducerId() {
    return "send-" + UUID.randomUUID();
  }

  /** Sends records as they arrive. An error states how many were sent before it. */
  Result sendStream() throws IOException {
    String producerId = createProducerId();
    SchemaFollower schemas = new SchemaFollower(destination);
    InputSchema schema = InputSchema.of(layout);
    long sentCount = 0;
    try (RecordInput input = RecordInput.open(path, options.formatName())) {
      BatchReader reader =
          options.createReader(input, schema, layout.keyField(), BatchReader.UNBOUNDED);
      for (long sequence = 0; ; sequence++) {
        try {
          Batch batch = reader.readBatch();
          if (batch == null) {
            return new Result(sentCount, 0);
          }
          FieldBinding binding = destination.getBinding();
          String violation = binding == null ? null : binding.findViolation(batch, sentCount);
          if (violation != null) {
            throw new IOException(violation);
          }
          destination.appendBatch(producerId, sequence, batch, schema.options());
          schemas.recordAcceptance();
          sentCount += batch.rowCount();
          progress.accept("Sent %d records".formatted(sentCount));
        } catch (BatchRefusedException e) {
          schema = schemas.selectSchema(schema, e);
          reader.unreadBatch();
          reader.changeSchema(schema);
        } catch (FormatException e) {
          InputSchema current = InputSchema.of(destination.fetchLayout());
          if (current.equals(schema)) {
            throw e;
          }
          schema = current;
          reader.changeSchema(schema);
        }
      }
    } catch (FormatException e) {
      throw new IOException(
          "%s\nThe first %d records were sent, and no others.".formatted(e.getMessage(), sentCount),
          e);
    } catch (IOException e) {
      throw new IOException(
          "%s\nThe first %d records were acknowledged.".formatted(e.getMessage(), sentCount), e);
    }
  }

  /** Checks and sends the records that {@code checkpoints} does not record as sent. */
  Result sendFile(
      CheckpointFile checkpoints, boolean again, boolean isGrowing, Consumer<String> warnings)
      throws IOException {
    return new FileSender(
            destination,
            layout,
            new SourceFile(path, options, options),
            checkpoints,
            again,
            isGrowing,
            progress,
            warnings)
        .sendFile();
  }
}
