package dev.penstock.cli.source;

import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.IngestorOptions;
import dev.penstock.core.format.ZoneNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The format and the decoding options that the user has given. */
record InputOptions(@Nullable String formatName, Map<String, String> parameters) {
  /** Returns the parameters in order, with a default for {@code series}. */
  Map<String, String> addDefaultSeries(String series) {
    Map<String, String> all = new TreeMap<>(parameters);
    all.putIfAbsent("series", series);
    return all;
  }

  /**
   * Returns the options that these extend by parameters that only accept more input, and so change
   * no value that was decoded without them.
   */
  List<InputOptions> listPredecessors() {
    List<InputOptions> subsets = new ArrayList<>(List.of(this));
    parameters.forEach((name, value) -> {
      if (preservesValues(name, value)) {
        for (InputOptions subset : List.copyOf(subsets)) {
          Map<String, String> remaining = new TreeMap<>(subset.parameters);
          remaining.remove(name);
          subsets.add(new InputOptions(formatName, remaining));
        }
      }
    });
    return subsets.subList(1, subsets.size());
  }

  private boolean preservesValues(String name, String value) {
    return switch (name) {
      case "repeatedHour", "allowNonFinite" -> true;
      case "timeFormat" -> value.startsWith("yyyy-MM-dd HH:mmX");
      // It decides the meaning of a zone name, which the unquoted pattern letters z and v read.
      case "timeZone" ->
          !parameters.getOrDefault("timeFormat", "").replaceAll("'[^']*'", "").matches(".*[zv].*")
              || !ZoneNames.redefinesName(
                  Objects.requireNonNull(DecodeOptions.parse(Map.of(name, value)).timeZone()));
      default -> false;
    };
  }

  InputOptions withHeaderLine(long headerLine) {
    Map<String, String> all = new TreeMap<>(parameters);
    all.put("headerLine", Long.toString(headerLine));
    return new InputOptions(formatName, all);
  }

  BatchReader createReader(
      RecordInput input, InputSchema firstSchema, String series, long maxByteCount) {
    return new BatchReader(
        input.stream(),
        target ->
            input
                .format()
                .createStreamDecoders(
                    target.schema(),
                    IngestorOptions.mergeOptions(
                        target.options(),
                        target.schema().indexOf(series) < 0
                                || target.options().containsKey("series")
                            ? parameters
                            : addDefaultSeries(series),
                        input.format().getName(),
                        Set.of())),
        firstSchema,
        maxByteCount);
  }
}
