package dev.penstock.core.format;

import dev.penstock.core.data.Schema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A schema inferred from a sample.
 *
 * @param keyField the field that seems to identify a meter, which may be a constant
 * @param options the decode options that the sample needs. A value in upper case, such as {@code
 *     ZONE}, is a placeholder for what the sample does not show.
 * @param warnings sentences about values that the draft discards or may have mistyped
 */
public record SchemaDraft(
    Schema schema,
    String keyField,
    Map<String, String> options,
    List<String> warnings,
    int rowCount) {
  /**
   * Returns the options that suit every input: no placeholder, column position, permission to
   * discard, or decimal separator, which would turn the other one into digit grouping.
   */
  public Map<String, String> selectIngestorOptions() {
    Map<String, String> selected = new LinkedHashMap<>(options);
    selected.remove("ignoreUnknown");
    selected.remove("decimal");
    selected
        .entrySet()
        .removeIf(option ->
            !option.getKey().equals("recordsPath")
                && option
                    .getValue()
                    .matches(option.getKey().startsWith("column.") ? "#\\d.*" : "[A-Z_]+"));
    return selected;
  }
}
