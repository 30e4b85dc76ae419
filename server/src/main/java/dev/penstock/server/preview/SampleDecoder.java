package dev.penstock.server.preview;

import com.google.common.collect.Maps;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.IngestorOptions;
import dev.penstock.core.format.JsonText;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphJson;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Decodes an ingestor's stored records as its next version would if they were sent as JSON. */
final class SampleDecoder {
  /** The other options describe how the sources spell a value, which the log does not retain. */
  private static final String OPTION_PATTERN =
      "ignoreUnknown|allowNonFinite|numbersAsStrings|(column|constant)\\..*";

  private final Schema oldSchema;
  private final Schema schema;
  private final DecodeOptions oldOptions;
  private final DecodeOptions options;
  private final Decoder decoder;

  SampleDecoder(FlowNode before, FlowNode after) {
    oldSchema = before.outputSchema();
    schema = after.outputSchema();
    oldOptions = readOptions(before);
    options = readOptions(after);
    decoder = Formats.JSON.createDecoder(schema, options);
  }

  /** Returns whether the edit at most adds optional fields. */
  boolean acceptsAllRecords() {
    return oldSchema.findMismatch(schema) == null
        && oldSchema.fields().stream().allMatch(field -> schema.indexOf(field.name()) >= 0)
        && oldOptions.equals(options);
  }

  /**
   * Returns the only row of {@code batch}, without the fields that its source may not have sent.
   */
  String formatInput(Batch batch) {
    Field[] fields =
        IntStream.range(0, oldSchema.size())
            .filter(index -> {
              String name = oldSchema.getField(index).name();
              return schema.indexOf(name) >= 0
                  || (batch.getValue(0, index) != null
                      && !oldOptions.constants().containsKey(name));
            })
            .mapToObj(oldSchema::getField)
            .toArray(Field[]::new);
    return JsonText.formatRow(batch.project(Schema.of(fields)), 0);
  }

  /** Throws a {@code FormatException} if the next version refuses {@code json}. */
  Batch decodeInput(String json) {
    byte[] data = json.getBytes(StandardCharsets.UTF_8);
    return decoder.decode(data, 0, data.length);
  }

  private static DecodeOptions readOptions(FlowNode ingestor) {
    JsonNode logic = GraphJson.MAPPER.readTree(ingestor.logicJson());
    Map<String, String> declared = IngestorOptions.readOptions(logic.path("ingestorOptions"));
    declared.putAll(IngestorOptions.readOptions(logic.path("options")));
    return IngestorOptions.mergeOptions(
        Maps.filterKeys(declared, name -> name.matches(OPTION_PATTERN)),
        Map.of(),
        "json",
        Set.of());
  }
}
