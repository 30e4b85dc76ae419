package dev.penstock.bench.reference;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The generated readings. All fields but {@code time}, the scheduled send time, are a pure function
 * of (seed, site, sequence). A site is one source of one ingestor, and no two sites share a key.
 * Immutable.
 */
public final class Readings {
  public static final String KEY_FIELD = "meter";
  public static final String SITE_FIELD = "site";
  public static final String SEQUENCE_FIELD = "seq";
  public static final String TIME_FIELD = "time";

  static final Schema SCHEMA =
      Schema.of(
          new Field(KEY_FIELD, FieldType.STRING, false),
          new Field(TIME_FIELD, FieldType.TIMESTAMP, false),
          new Field(SITE_FIELD, FieldType.INT, false),
          new Field(SEQUENCE_FIELD, FieldType.INT, false),
          new Field("kwh", FieldType.DOUBLE, false),
          new Field("voltage", FieldType.DOUBLE, false),
          new Field("note", FieldType.STRING, true));

  private static final int SEQUENCE_BITS = 40;
  private static final int NOTE_VARIANT_COUNT = 256;

  private final long seed;
  private final List<String> siteIngestors;
  private final Schema schema;
  private final ZipfTable keys;
  private final int preloadCount;
  private final String[] notes;

  /**
   * Creates the readings of a run. {@code kwh} is uniform in [-1, 9) and {@code voltage} in [200,
   * 250).
   *
   * @param siteIngestors for each site, the id of its ingestor
   * @param maxNoteBytes a quarter of the readings have a note of up to this size; 0 for none
   * @param preloadsKeys whether a site starts with one reading of each key, with a positive {@code
   *     kwh}
   */
  public Readings(
      long seed,
      List<String> siteIngestors,
      int keysPerSite,
      double zipfExponent,
      int maxNoteBytes,
      boolean preloadsKeys) {
    preloadCount = preloadsKeys ? keysPerSite : 0;
    this.seed = seed;
    this.siteIngestors = List.copyOf(siteIngestors);
    schema = maxNoteBytes > 0 ? SCHEMA : new Schema(SCHEMA.fields().subList(0, SCHEMA.size() - 1));
    keys = new ZipfTable(keysPerSite, zipfExponent);
    notes = new String[maxNoteBytes == 0 ? 0 : NOTE_VARIANT_COUNT];
    SplittableRandom random = new SplittableRandom(seed);
    for (int i = 0; i < notes.length; i++) {
      StringBuilder note = new StringBuilder("n");
      random.ints(random.nextInt(maxNoteBytes), 'a', 'z' + 1).forEach(note::appendCodePoint);
      notes[i] = note.toString();
    }
  }

  /** Packs a site and a sequence into one non-negative number. */
  public static long encodeRecord(int site, long sequence) {
    return (long) site << SEQUENCE_BITS | sequence;
  }

  /** Describes a result of {@link #encodeRecord}. */
  public static String describeRecord(long code) {
    return "site=%d, seq=%d".formatted(code >>> SEQUENCE_BITS, code & ((1L << SEQUENCE_BITS) - 1));
  }

  /** Returns the schema of every ingestor. Its key is {@link #KEY_FIELD}. */
  public Schema getSchema() {
    return schema;
  }

  public int getSiteCount() {
    return siteIngestors.size();
  }

  public String getIngestor(int site) {
    return siteIngestors.get(site);
  }

  public int getKeysPerSite() {
    return keys.size();
  }

  /** Returns the index of a reading's key among its site's keys. */
  public int getKeyIndex(int site, long sequence) {
    return sequence < preloadCount ? (int) sequence : keys.selectRank(hashReading(site, sequence));
  }

  /** Returns the index of a reading's key among the keys of all sites. */
  long getKeyNumber(int site, long sequence) {
    return getFirstKeyNumber(site) + getKeyIndex(site, sequence);
  }

  long getFirstKeyNumber(int site) {
    return (long) site * keys.size();
  }

  /** Returns consecutive readings of one site, one for each of {@code scheduledNanos}. */
  public Batch createBatch(int site, long firstSequence, long[] scheduledNanos) {
    int rowCount = scheduledNanos.length;
    ColumnBuilder keyColumn = new ColumnBuilder(FieldType.STRING, rowCount);
    ColumnBuilder noteColumn = new ColumnBuilder(FieldType.STRING, rowCount);
    long[] sites = new long[rowCount];
    long[] sequences = new long[rowCount];
    long[] energies = new long[rowCount];
    long[] voltages = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      long hash = hashReading(site, firstSequence + row);
      keyColumn.appendValue(formatKey(site, firstSequence + row));
      noteColumn.appendValue(selectNote(hash));
      sites[row] = site;
      sequences[row] = firstSequence + row;
      energies[row] = Double.doubleToRawLongBits(computeEnergy(hash, firstSequence + row));
      voltages[row] = Double.doubleToRawLongBits(computeVoltage(hash));
    }
    List<Column> columns = new ArrayList<>(SCHEMA.size());
    columns.add(keyColumn.build());
    for (long[] values : List.of(scheduledNanos, sites, sequences, energies, voltages)) {
      columns.add(new LongColumn(values, null));
    }
    if (notes.length > 0) {
      columns.add(noteColumn.build());
    }
    return new Batch(schema, rowCount, columns);
  }

  /** Writes one reading into the first slots of {@code row}, in the order of {@link #SCHEMA}. */
  void fillRow(int site, long sequence, long scheduledNanos, @Nullable Object[] row) {
    long hash = hashReading(site, sequence);
    row[0] = formatKey(site, sequence);
    row[1] = scheduledNanos;
    row[2] = (long) site;
    row[3] = sequence;
    row[4] = computeEnergy(hash, sequence);
    row[5] = computeVoltage(hash);
    row[6] = selectNote(hash);
  }

  private long hashReading(int site, long sequence) {
    return Hashes.hashPair(seed, encodeRecord(site, sequence));
  }

  private String formatKey(int site, long sequence) {
    return "m" + getKeyNumber(site, sequence);
  }

  private @Nullable String selectNote(long hash) {
    long bits = Hashes.mixBits(hash + 2);
    return notes.length == 0 || (bits & 3) != 0
        ? null
        : notes[Math.floorMod(bits >> 2, notes.length)];
  }

  private double computeEnergy(long hash, long sequence) {
    double energy = (Math.floorMod(Hashes.mixBits(hash), 10_000) - 1000) / 1000.0;
    return sequence < preloadCount ? Math.abs(energy) : energy;
  }

  private static double computeVoltage(long hash) {
    return (Math.floorMod(Hashes.mixBits(hash + 1), 500) + 2000) / 10.0;
  }
}
