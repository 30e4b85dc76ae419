package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Provenance;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that a window or sort has emitted. */
class ProvenanceFormatTest {
  private static final Schema SCHEMA = Schema.of(new Field("meter", FieldType.STRING, false));
  private static final List<String> SUFFIXES = List.of("", "/1", "/3/w~9", "/a/w2~9/b", "/late");
  private static final List<Provenance.Row> ROWS =
      List.of(
          createRow(1, 7, 2),
          createRow(1, 5, 2),
          createRow(1, 1L << 40, 2),
          createRow(2, 0, 2),
          createRow(2, 1, 1));

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "avro", "influx"})
  void encodesEachRowAsIfItHadItsOwnOrigin(String formatName) {
    Records emitted = createRecords();
    List<Records> separate =
        IntStream.range(0, ROWS.size())
            .mapToObj(index -> {
              Provenance.Row row = ROWS.get(index);
              Batch batch = emitted.batch().selectRange(index, index + 1);
              Origin origin =
                  new Origin(
                      row.partitionId(), row.recordNumber(), row.revision(), row.ingestTimeNanos());
              return Records.of(origin, batch, batch.columns().getFirst())
                  .withSuffixes(emitted.suffixes().selectRange(index, index + 1));
            })
            .toList();

    assertThat(encodeMessages(formatName, List.of(emitted)))
        .isEqualTo(encodeMessages(formatName, separate));
  }

  @Test
  void sendsABinarySinkBlocksOfOnePartitionAndRevision() {
    byte[] body = encodeBody("binary", List.of(createRecords()));

    assertThat(BinaryFormat.decodeSinkBody(body, 0, body.length))
        .allMatch(block -> block.provenance() == null)
        .flatMap(block ->
            IntStream.range(0, block.getRowCount())
                .mapToObj(row -> block.getId(row) + " " + block.getRevision(row))
                .toList())
        .containsExactly(
            "1-7 2", "1-5/1 2", "1-1099511627776/3/w~9 2", "2-0/a/w2~9/b 2", "2-1/late 1");
  }

  @Test
  void namesAnInfluxSeriesOnlyAfterThePathBehindTheWindow() {
    String body =
        new String(encodeBody("influx", List.of(createRecords())), StandardCharsets.UTF_8);

    assertThat(
            body.lines()
                .map(line -> line.substring("penstock,meter=a".length(), line.indexOf(' '))))
        .containsExactly("", ",_output=/1", "", ",_output=/b", ",_output=/late");
  }

  @Test
  void storesTheProvenance() {
    Records decoded =
        BatchCodec.decodeRecords(BatchCodec.encodeRecords(createRecords()))
            .selectRows(new int[] {4}, 1);

    assertThat(
            new Provenance.Row(
                decoded.getPartitionId(0),
                decoded.getRecordNumber(0),
                decoded.getRevision(0),
                decoded.provenance().getLaggingInputNanos(0),
                decoded.provenance().getIncompleteUntilNanos(0),
                decoded.provenance().isPartial(0),
                decoded.getIngestTimeNanos(0),
                decoded.provenance().getKind(0),
                decoded.provenance().getEndNanos(0)))
        .isEqualTo(ROWS.get(4));
  }

  private static Provenance.Row createRow(long partitionId, long recordNumber, long revision) {
    return revision == 1
        ? new Provenance.Row(
            partitionId,
            recordNumber,
            revision,
            Provenance.NO_PROGRESS,
            8,
            true,
            9_000_000_000L,
            Provenance.Kind.WINDOW,
            0)
        : new Provenance.Row(
            partitionId,
            recordNumber,
            revision,
            0,
            Long.MIN_VALUE,
            false,
            7_000_000_000L,
            Provenance.Kind.WINDOW,
            0);
  }

  private static Records createRecords() {
    Batch batch = Batch.fromRows(SCHEMA, Collections.nCopies(ROWS.size(), List.of("a")));
    ColumnBuilder suffixes = new ColumnBuilder(FieldType.STRING, ROWS.size());
    SUFFIXES.forEach(suffixes::appendValue);
    return new Records(
        new Origin(9, 100, 3, 0),
        batch,
        IntStream.range(0, ROWS.size()).toArray(),
        batch.columns().getFirst(),
        (BytesColumn) suffixes.build(),
        Provenance.fromRows(ROWS));
  }

  private static byte[] encodeMessages(String formatName, List<Records> parts) {
    OutputBuffer output = new OutputBuffer();
    Encoder encoder = Formats.getByName(formatName).createEncoder(SCHEMA);
    for (Records part : parts) {
      IntStream.range(0, part.getRowCount())
          .forEach(row -> encoder.encodeMessage(part, row, output));
    }
    return output.toByteArray();
  }

  private static byte[] encodeBody(String formatName, List<Records> parts) {
    OutputBuffer output = new OutputBuffer();
    Formats.getByName(formatName).createEncoder(SCHEMA).encodeBody(parts, output);
    return output.toByteArray();
  }
}
