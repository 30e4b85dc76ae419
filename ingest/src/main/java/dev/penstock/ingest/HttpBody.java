package dev.penstock.ingest;

import dev.penstock.client.protocol.Codecs;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.FieldBinding;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.BinaryFormat;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.Format;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.InfluxWrite;
import dev.penstock.core.format.IngestorOptions;
import dev.penstock.core.format.StrictGzipInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The decompressed body of one request, held within the memory budget until it is closed. */
final class HttpBody implements AutoCloseable {
  /** The limit on a body, before and after decompression. */
  static final int MAX_BYTES = 32 << 20;

  private static final byte[] NO_DATA = {};
  private static final long UNKNOWN_LENGTH = -1;
  private static final int INITIAL_BYTES = 32 << 10;

  /** A longer declared length is reserved only as the bytes arrive. */
  private static final int MAX_PREALLOCATED_BYTES = 1 << 20;

  /** Up to this size, decoding costs less than two hand-offs between threads. */
  private static final int MAX_SMALL_BYTES = 64 << 10;

  /** The largest batch that a selector thread decodes. */
  static final int MAX_INLINE_BYTES = 512 << 10;

  private final MemoryBudget memory;
  private final String format;
  private final Map<String, String> parameters;
  private final boolean hasDefaultNanos;
  private final DecodeOptions requestOptions;
  private final @Nullable String exactOptionsHash;
  private final long knownRestoreNanos;
  private final @Nullable InfluxWrite influxWrite;
  private final @Nullable FieldBinding binding;
  private final String interpretation;
  private final boolean isCompressed;
  private final boolean requiresExactSchema;
  private final long declaredBytes;
  private byte[] data = NO_DATA;
  private int length;
  private long reservedBytes;
  private long batchBytes;

  /** Checks the content type, the options, the encoding and the declared length. */
  HttpBody(IngestRequest request, MemoryBudget memory) {
    this.memory = memory;
    String contentType = Objects.requireNonNullElse(request.headers().apply("Content-Type"), "");
    Format found = Formats.findByContentType(contentType);
    if (found == null) {
      throw new HttpFailure(
          415,
          "Unsupported Content-Type '%s': expected application/json or one of %s"
              .formatted(
                  contentType,
                  Formats.getNames().stream()
                      .map(name -> Formats.getByName(name).getContentType())
                      .toList()));
    }
    format = found.getName();
    hasDefaultNanos = "true".equals(request.headers().apply(IngestRequest.DEFAULT_NANOS_HEADER));
    parameters = new TreeMap<>(request.parameters());
    parameters.remove("receipts");
    try {
      requestOptions = mergeOptions(Map.of());
    } catch (FormatException e) {
      throw new HttpFailure(400, String.valueOf(e.getMessage()));
    }
    influxWrite = request.isInfluxWrite() ? new InfluxWrite(requestOptions, Instant.now()) : null;
    requiresExactSchema =
        found.equals(Formats.BINARY)
            && "true".equals(request.headers().apply("Penstock-Exact-Schema"));
    exactOptionsHash =
        requiresExactSchema ? request.headers().apply("Penstock-Exact-Options") : null;
    knownRestoreNanos = parseKnownRestore(request.headers().apply("Penstock-Known-Restore"));
    binding = request.binding();
    interpretation = format + parameters;
    declaredBytes = parseLength(request.headers().apply("Content-Length"));
    if (declaredBytes > MAX_BYTES) {
      throw createTooLargeFailure();
    }
    String encoding =
        Objects.requireNonNullElse(request.headers().apply("Content-Encoding"), "identity")
            .strip()
            .toLowerCase(Locale.ROOT);
    isCompressed = encoding.equals("gzip") || encoding.equals("x-gzip");
    if (!isCompressed && !encoding.equals("identity")) {
      throw new HttpFailure(
          415, "Unsupported Content-Encoding '%s': expected gzip".formatted(encoding));
    }
  }

  void addBytes(ByteBuffer bytes) {
    int count = bytes.remaining();
    ensureCapacity((long) length + count, declaredBytes);
    bytes.get(data, length, count);
    length += count;
  }

  int getLength() {
    return length;
  }

  /** Returns whether the body is small, and also its batch as far as that is known. */
  boolean isSmall() {
    return !isCompressed && length <= MAX_SMALL_BYTES && batchBytes <= MAX_INLINE_BYTES;
  }

  /** Replaces a complete body by its decompressed bytes, if it is compressed. */
  void decompress() {
    if (!isCompressed) {
      return;
    }
    int compressedCapacity = data.length;
    try (InputStream input =
        new StrictGzipInputStream(new ByteArrayInputStream(data, 0, length), 8192)) {
      data = NO_DATA;
      length = 0;
      for (int next; (next = input.read()) >= 0; ) {
        ensureCapacity(length + 1L, UNKNOWN_LENGTH);
        data[length++] = (byte) next;
        length += input.readNBytes(data, length, data.length - length);
      }
    } catch (IOException e) {
      throw new HttpFailure(
          400,
          "The body is not valid gzip: " + Objects.requireNonNullElse(e.getMessage(), "truncated"));
    }
    memory.release(compressedCapacity);
    reservedBytes -= compressedCapacity;
  }

  long hashContent() {
    return Payloads.hashContent(interpretation, data, 0, length);
  }

  /** Fails the request if its source does not know of a restore, which can have lost others. */
  void checkKnownRestore(IngestorRoute route) {
    for (RestoreGap gap : route.restoreGaps()) {
      if (gap.restoreNanos() > knownRestoreNanos) {
        throw new HttpFailure(
            412,
            "The cluster was restored from a backup, which may lack earlier requests: restoreNanos=%d, Penstock-Known-Restore=%d"
                .formatted(gap.restoreNanos(), knownRestoreNanos));
      }
    }
  }

  /** Decodes the records, or throws {@link FormatException}. */
  Batch decodeBatch(IngestorRoute route) {
    checkExactSchema(route);
    return decodeAcceptedBatch(route.schema(), route.options());
  }

  /** Decodes the records as an earlier attempt did, which may have converted them. */
  Batch decodeAcceptedBatch(Schema schema, Map<String, String> ingestorOptions) {
    return reserveBatch(getDecoder(schema, ingestorOptions).decodeWithinLimits(data, 0, length));
  }

  /** Like {@link #decodeBatch}, but returns null beyond {@link #MAX_INLINE_BYTES}. */
  @Nullable Batch tryDecodeInline(IngestorRoute route) {
    checkExactSchema(route);
    Batch batch =
        getDecoder(route.schema(), route.options()).tryDecode(data, 0, length, MAX_INLINE_BYTES);
    return batch == null ? null : reserveBatch(batch);
  }

  /** Returns why the token may not send {@code batch}, or null if it may. */
  @Nullable String findBindingViolation(Batch batch) {
    return binding == null ? null : binding.findViolation(batch);
  }

  /** Describes the invalid lines that the decoded batch omits, or returns null if it omits none. */
  @Nullable String describeDroppedLines() {
    return influxWrite == null ? null : influxWrite.describeDroppedLines();
  }

  /** Returns whether the source decodes its input again if the ingestor has another schema. */
  boolean requiresExactSchema() {
    return requiresExactSchema;
  }

  private void checkExactSchema(IngestorRoute route) {
    if (exactOptionsHash != null
        && !exactOptionsHash.equals(IngestorOptions.hashOptions(route.options()))) {
      throw new FormatException("Penstock-Exact-Options is not the hash of the ingestor's options");
    }
    if (requiresExactSchema && !BinaryFormat.readSchema(data, 0, length).equals(route.schema())) {
      throw new FormatException(
          "The body's schema is not the ingestor's, and Penstock-Exact-Schema is true");
    }
  }

  private DecodeOptions mergeOptions(Map<String, String> ingestorOptions) {
    DecodeOptions merged =
        IngestorOptions.mergeOptions(ingestorOptions, parameters, format, Set.of());
    return hasDefaultNanos ? merged.withDefaultNanos() : merged;
  }

  private Decoder getDecoder(Schema schema, Map<String, String> ingestorOptions) {
    // A CSV body of one line has no record. One of line protocol has none if it starts as a
    // comment.
    if ((format.equals("csv") || (format.equals("influx") && length > 0 && data[0] == '#'))
        && isUnterminatedLine()) {
      throw new FormatException(
          "The body has no line end, so it has no record; curl -d removes line ends, and --data-binary keeps them");
    }
    // A source that converts its input itself has applied the ingestor's options.
    DecodeOptions options =
        ingestorOptions.isEmpty() || requiresExactSchema
            ? requestOptions
            : mergeOptions(ingestorOptions);
    return influxWrite == null
        ? Codecs.getDecoder(format, schema, options)
        : influxWrite.createDecoder(schema, options);
  }

  private Batch reserveBatch(Batch batch) {
    if (batch.getSizeBytes() > batchBytes) {
      reserve(batch.getSizeBytes() - batchBytes);
      batchBytes = batch.getSizeBytes();
    }
    return batch;
  }

  @Override
  public void close() {
    memory.release(reservedBytes);
    reservedBytes = 0;
    data = NO_DATA;
    length = 0;
  }

  private boolean isUnterminatedLine() {
    for (int index = 0; index < length; index++) {
      if (data[index] == '\n' || data[index] == '\r') {
        return false;
      }
    }
    return length > 0;
  }

  private static long parseKnownRestore(@Nullable String header) {
    try {
      return header == null ? Long.MAX_VALUE : Long.parseLong(header.strip());
    } catch (NumberFormatException _) {
      throw new HttpFailure(400, "Penstock-Known-Restore must be an integer: " + header);
    }
  }

  private static long parseLength(@Nullable String header) {
    try {
      return header == null ? UNKNOWN_LENGTH : Long.parseLong(header.strip());
    } catch (NumberFormatException _) {
      return UNKNOWN_LENGTH;
    }
  }

  private void ensureCapacity(long requiredBytes, long expectedBytes) {
    if (requiredBytes > MAX_BYTES) {
      throw createTooLargeFailure();
    }
    if (requiredBytes > data.length) {
      long preferredBytes =
          expectedBytes >= requiredBytes
              ? Math.min(expectedBytes, Math.max(MAX_PREALLOCATED_BYTES, 4L * data.length))
              : Math.max(INITIAL_BYTES, 2L * data.length);
      int capacity = Math.clamp(preferredBytes, (int) requiredBytes, MAX_BYTES);
      reserve((long) capacity - data.length);
      data = Arrays.copyOf(data, capacity);
    }
  }

  private void reserve(long sizeBytes) {
    if (!memory.tryReserve(sizeBytes)) {
      throw new HttpFailure(429, "The server's receive buffers are full");
    }
    reservedBytes += sizeBytes;
  }

  private static HttpFailure createTooLargeFailure() {
    return new HttpFailure(
        413, "The body exceeds maxBytes=%d; split it into several requests".formatted(MAX_BYTES));
  }
}
