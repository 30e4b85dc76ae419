package dev.penstock.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class RecordCodecTest {
  enum Unit {
    DAYS,
    SECONDS
  }

  sealed interface Part {}

  record Scalars(
      long offset,
      int count,
      boolean isUrgent,
      Unit unit,
      @Nullable String text,
      double ratio,
      long hash,
      @Nullable Long limit)
      implements Part {}

  record Payload(byte[] bytes) implements Part {}

  record Envelope(
      List<Part> parts,
      Map<String, Long> offsets,
      Map<Long, Part> partsByOffset,
      @Nullable List<String> names,
      List<long[]> blocks) {}

  record Ping(int sequence) {}

  record Note(int sequence, byte[] padding, boolean isUndeclared) {}

  private static final RecordCodec<Envelope> CODEC = RecordCodec.of(Envelope.class);
  private static final Descriptor SCHEMA = Schemas.CURRENT.getMessage(Envelope.class);
  private static final Envelope ENVELOPE =
      new Envelope(
          List.of(
              new Scalars(-1, -300, true, Unit.DAYS, "zähler", -0.0, Long.MIN_VALUE, 0L),
              new Payload(new byte[300]),
              new Scalars(Long.MAX_VALUE, 0, false, Unit.SECONDS, null, 2.5, 0, null)),
          Map.of("", 0L),
          Map.of(-7L, new Payload(new byte[0])),
          List.of(),
          List.of(new long[0], new long[] {1, -2, Long.MAX_VALUE}));

  @Test
  void keepsNullsApartFromEmptyValues() {
    for (Envelope envelope :
        List.of(ENVELOPE, new Envelope(List.of(), Map.of(), Map.of(), null, List.of()))) {
      assertThat(CODEC.decode(CODEC.encode(envelope)))
          .usingRecursiveComparison()
          .isEqualTo(envelope);
    }
  }

  @Test
  void copiesNoLargeArrayIntoTheParts() {
    byte[] rows = new byte[100_000];
    new SplittableRandom(1).nextBytes(rows);
    Envelope envelope =
        new Envelope(List.of(new Payload(rows)), Map.of("a", 1L), Map.of(), null, List.of());
    byte[] expected = CODEC.encode(envelope);

    List<byte[]> parts = CODEC.encodeParts(envelope, expected.length - 1);

    assertThat(parts).anySatisfy(part -> assertThat(part).isSameAs(rows));
    ByteBuffer joined = ByteBuffer.allocate(expected.length);
    parts.forEach(joined::put);
    assertThat(joined.array()).isEqualTo(expected);
    assertThat(CODEC.encodeParts(envelope, expected.length)).containsExactly(expected);
  }

  @Test
  void encodesLongStringsLikeShortOnes() {
    String text = "zähler \uD83D\uDE00 \uD800 ";
    for (int count : List.of(1, 100_000)) {
      Envelope value =
          new Envelope(List.of(), Map.of(), Map.of(), List.of(text.repeat(count)), List.of());
      assertThat(CODEC.decode(CODEC.encode(value)).names())
          .containsExactly("zähler \uD83D\uDE00 ? ".repeat(count));
    }
  }

  @Test
  void encodesMessagesThatExceedItsBuffer() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count : List.of(700, 7_000, 70_000)) {
      Envelope envelope =
          new Envelope(
              List.of(new Payload(new byte[count])),
              Map.of("ü".repeat(count), 1L),
              ENVELOPE.partsByOffset,
              random.longs(count).mapToObj(value -> "ü" + value).toList(),
              List.of(random.longs(count).toArray()));
      Envelope decoded = CODEC.decode(CODEC.encode(envelope));
      assertThat(decoded.names).isEqualTo(envelope.names);
      assertThat(decoded.offsets).isEqualTo(envelope.offsets);
      assertThat(decoded.blocks.getFirst()).isEqualTo(envelope.blocks.getFirst());
    }
  }

  @Test
  void exchangesBytesWithTheProtobufLibrary() throws IOException {
    DynamicMessage message = DynamicMessage.parseFrom(SCHEMA, CODEC.encode(ENVELOPE));
    assertThat(TextFormat.printer().emittingSingleLine(true).printToString(message))
        .contains("offset: -1 count: -300 is_urgent: true unit: UNIT_DAYS", "values: -2");
    assertThat(CODEC.decode(message.toByteArray())).usingRecursiveComparison().isEqualTo(ENVELOPE);
  }

  @Test
  void skipsTheFieldsOfALaterRelease() {
    // Field 1, then a varint 9, a group 10 with a field 1 of its own, and a string 11.
    byte[] bytes = HexFormat.of().parseHex("0806" + "4801" + "53080854" + "5a026869");
    assertThat(RecordCodec.of(Ping.class).decode(bytes)).isEqualTo(new Ping(3));
  }

  @Test
  void refusesAnUnknownVariant() {
    assertThatThrownBy(() -> CODEC.decode(HexFormat.of().parseHex("0b4b4c0c")))
        .hasMessageContaining("Unknown variant=9 of penstock.Envelope.Part");
  }

  @Test
  void namesAComponentThatTheSchemaLacks() {
    assertThatThrownBy(() -> RecordCodec.of(Note.class))
        .hasMessageContaining("penstock/test_messages.proto lacks field=is_undeclared");
  }

  @Test
  void reportsMutatedBytesOnlyAsIllegalArguments() {
    byte[] valid =
        CODEC.encode(
            new Envelope(
                List.of(ENVELOPE.parts.getFirst(), new Payload(new byte[5])),
                Map.of("a", 1L),
                ENVELOPE.partsByOffset,
                List.of("b"),
                ENVELOPE.blocks));
    SplittableRandom random = new SplittableRandom(1);
    int refusedCount = 0;
    for (int i = 0; i < 100_000; i++) {
      byte[] mutated =
          Arrays.copyOf(
              valid, random.nextBoolean() ? valid.length : random.nextInt(1, valid.length));
      int start = random.nextInt(mutated.length);
      Arrays.fill(
          mutated,
          start,
          Math.min(mutated.length, start + random.nextInt(1, 6)),
          (byte) random.nextInt());
      try {
        CODEC.decode(mutated);
      } catch (IllegalArgumentException _) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isGreaterThan(50_000);
  }
}
