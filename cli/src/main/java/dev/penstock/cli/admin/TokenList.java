package dev.penstock.cli.admin;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.CsvTable;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.FormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select one token for each value in a column of a CSV file. */
final class TokenList {
  @Option(
      names = "--from",
      paramLabel = "FILE",
      description = "A CSV file with a header: one token for each value in the column FIELD.")
  private @Nullable Path file;

  @Option(
      names = "--bind-field",
      paramLabel = "FIELD",
      description = "The field in which each record of the token must have the token's value.")
  private @Nullable String field;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "With --from: precedes the value in each token's name.")
  private String prefix = "";

  /** Returns whether a file is given, and refuses options that contradict {@code name}. */
  boolean isSelected(@Nullable String name) {
    if ((file == null) == (name == null)) {
      throw new IllegalArgumentException("Give either a token's NAME or --from FILE");
    }
    if (file == null && !prefix.isEmpty()) {
      throw new IllegalArgumentException("--prefix needs --from");
    }
    return file != null;
  }

  @Nullable String getField() {
    return field;
  }

  String getPrefix() {
    return prefix;
  }

  /** Returns the column's distinct values, in the order of the file. */
  List<String> readValues() throws IOException {
    if (field == null) {
      throw new IllegalArgumentException("--from needs --bind-field, which names the column");
    }
    Batch rows;
    try {
      rows =
          CsvTable.decodeTable(
                  Files.readAllBytes(Objects.requireNonNull(file)),
                  Schema.of(new Field(field, FieldType.STRING, false)),
                  DecodeOptions.parse(Map.of("ignoreUnknown", "true")))
              .rows();
    } catch (FormatException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
    if (rows.rowCount() == 0) {
      throw new IOException(file + " has no value in the column " + field);
    }
    BytesColumn column = (BytesColumn) rows.columns().getFirst();
    return IntStream.range(0, rows.rowCount()).mapToObj(column::getString).distinct().toList();
  }
}
