package dev.penstock.connectors.s3;

import dev.penstock.client.protocol.Codecs;
import dev.penstock.connectors.parquet.ParquetEncoder;
import dev.penstock.core.connector.SinkConnection.Delivery;
import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.Encoder;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.OutputBuffer;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The rows of one object: they have one prefix, format and schema. Not thread-safe. */
final class PendingObject {
  private static final DateTimeFormatter NAME_TIME =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmssSSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  /** What the rows of an object have in common. Only line protocol depends on {@code keyFields}. */
  record Layout(
      String format,
      Schema schema,
      @Nullable KeyFields keyFields,
      boolean isCorrection,
      @Nullable String timestampUnit) {
    static Layout of(Delivery delivery) {
      return new Layout(
          delivery.format(),
          delivery.records().batch().schema(),
          delivery.format().equals("influx") ? delivery.keyFields() : null,
          delivery.isCorrection(),
          delivery.timestampUnit());
    }
  }

  /** Rows of one delivery. {@code bounds} has the start and the exclusive end of each run. */
  private record Part(PendingDelivery source, IntArrayList bounds) {
    int[] listRows() {
      IntStream.Builder rows = IntStream.builder();
      for (int i = 0; i < bounds.size(); i += 2) {
        for (int row = bounds.getInt(i); row < bounds.getInt(i + 1); row++) {
          rows.add(row);
        }
      }
      return rows.build().toArray();
    }

    Records selectRecords() {
      Records records = source.getDelivery().records();
      if (bounds.getInt(1) - bounds.getInt(0) == records.getRowCount()) {
        return records;
      }
      int[] rows = listRows();
      return records.selectRows(rows, rows.length);
    }
  }

  private final String prefix;
  private final Layout layout;
  private final List<Part> parts = new ArrayList<>();

  PendingObject(String prefix, Layout layout) {
    this.prefix = prefix;
    this.layout = layout;
  }

  /** Appends a row, and returns whether it is the object's first one from {@code source}. */
  boolean addRow(PendingDelivery source, int row) {
    boolean isNewPart = parts.isEmpty() || !parts.getLast().source.equals(source);
    if (isNewPart) {
      parts.add(new Part(source, new IntArrayList()));
    }
    IntArrayList bounds = parts.getLast().bounds;
    if (!bounds.isEmpty() && bounds.getInt(bounds.size() - 1) == row) {
      bounds.setInt(bounds.size() - 1, row + 1);
    } else {
      bounds.addInt(row);
      bounds.addInt(row + 1);
    }
    return isNewPart;
  }

  boolean isPermitted() {
    return parts.stream().allMatch(part -> part.source.isPermitted());
  }

  /** Returns a key that no other object has. The names of corrections sort after all others. */
  String generateKey(Instant time) {
    return "%s%s-%s-%s.%s"
        .formatted(
            prefix,
            layout.isCorrection() ? "repair" : "part",
            NAME_TIME.format(time),
            UUID.randomUUID(),
            switch (layout.format()) {
              case "binary" -> "bin";
              case "influx" -> "lp";
              default -> layout.format();
            });
  }

  String getContentType() {
    return layout.format().equals(ParquetEncoder.FORMAT_NAME)
        ? ParquetEncoder.CONTENT_TYPE
        : Formats.getByName(layout.format()).getContentType();
  }

  /** {@code defaultUnit} applies to deliveries without a {@code timestampUnit}. */
  ObjectBody encodeBody(String defaultUnit) throws IOException {
    boolean usesMicroseconds =
        Objects.requireNonNullElse(layout.timestampUnit(), defaultUnit).equals("us");
    // A view, so that only one part's copy exists at a time.
    List<Records> records =
        new AbstractList<>() {
          @Override
          public Records get(int index) {
            return parts.get(index).selectRecords();
          }

          @Override
          public int size() {
            return parts.size();
          }
        };
    ObjectBody body = new ObjectBody();
    if (layout.format().equals(ParquetEncoder.FORMAT_NAME)) {
      new ParquetEncoder(layout.schema(), usesMicroseconds)
          .writeFile(records, new BufferedOutputStream(body));
    } else {
      OutputBuffer output = new OutputBuffer();
      output.setDrain(block -> body.write(block.getArray(), 0, block.size()));
      getEncoder().encodeBody(records, output);
      output.drainContent();
    }
    return body;
  }

  void acknowledgeRows() {
    for (Part part : parts) {
      for (int i = 0; i < part.bounds.size(); i += 2) {
        part.source.completeRows(part.bounds.getInt(i), part.bounds.getInt(i + 1));
      }
    }
  }

  private Encoder getEncoder() {
    return Codecs.getEncoder(layout.format(), layout.schema(), layout.keyFields());
  }
}
