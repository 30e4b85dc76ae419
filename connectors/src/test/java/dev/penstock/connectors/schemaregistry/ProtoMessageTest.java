package dev.penstock.connectors.schemaregistry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.sun.management.ThreadMXBean;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.JsonWriter;
import dev.penstock.core.format.OutputBuffer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProtoMessageTest {
  private static final String SCHEMA =
      """
      syntax = "SYNTAX";
      message M {
        enum Quality { UNKNOWN = 0; GOOD = 1; }
        optional int32 a = 1; optional sint32 b = 2; optional uint32 c = 3; optional fixed32 d = 4;
        optional int64 e = 5; optional sint64 f = 6; optional sfixed64 g = 7; optional float h = 8;
        optional double i = 9; optional bool j = 10; optional string k = 11; optional bytes l = 12;
        optional Quality q = 13; optional M nested = 14; repeated M children = 15;
        repeated sint64 numbers = 16; repeated double packed = 17 [packed = true];
        repeated string names = 18; repeated Quality qualities = 19;
        oneof choice { int32 x = 20; M y = 21; string z = 22; }
      }
      """;

  /** A concatenation repeats singular fields, and switches between the members of a oneof. */
  @ParameterizedTest
  @ValueSource(strings = {"proto2", "proto3"})
  void readsWhatTheLibraryReads(String syntax) throws IOException {
    Descriptor type = ProtoFiles.parseSchema(createSchema(syntax)).getMessageTypes().getFirst();
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      byte[] bytes = {};
      for (int count = random.nextInt(4); count > 0; count--) {
        bytes = concatenateBytes(bytes, createMessage(type, random, 3).toByteArray());
      }
      assertEqualMessages(
          new ProtoMessage(type, ByteBuffer.wrap(bytes)), DynamicMessage.parseFrom(type, bytes));
    }
  }

  @Test
  void writesAnUnknownNumberOfAClosedEnumAsItsDigits() {
    assertThat(transcode(new byte[] {13 << 3, 7})).contains("\"q\":\"7\"");
  }

  @Test
  void refusesATruncatedNestedMessage() {
    assertThatThrownBy(() -> transcode(new byte[] {14 << 3 | 2, 2, 11 << 3 | 2, 5}))
        .isInstanceOf(FormatException.class);
  }

  @Test
  void allocatesNoTreeBeforeTheSizeLimitApplies() {
    byte[] message = new byte[Transcoder.HEADER_LENGTH + 1 + 4_000_000];
    for (int offset = Transcoder.HEADER_LENGTH + 1; offset < message.length; offset += 2) {
      message[offset] = 15 << 3 | 2;
    }
    Transcoder transcoder = new ProtobufTranscoder(createSchema("proto3"), "", IngestorPaths.NONE);
    Decoder decoder =
        (_, _, _) -> {
          transcoder.writeJson(message, new JsonWriter(new OutputBuffer()));
          throw new AssertionError("The JSON exceeds the limit");
        };
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(decoder.tryDecode(message, 0, 0, 100_000)).isNull();
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(10_000_000);
  }

  private static byte[] concatenateBytes(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }

  private static String transcode(byte[] body) {
    OutputBuffer output = new OutputBuffer();
    new ProtobufTranscoder(createSchema("proto2"), "", IngestorPaths.NONE)
        .writeJson(
            concatenateBytes(new byte[Transcoder.HEADER_LENGTH + 1], body), new JsonWriter(output));
    return new String(output.toByteArray(), StandardCharsets.UTF_8);
  }

  private static RegisteredSchema createSchema(String syntax) {
    return new RegisteredSchema(
        "protobuf", SCHEMA.replace("SYNTAX", syntax), new LinkedHashMap<>());
  }

  private static Message createMessage(Descriptor type, Random random, int depth) {
    Message.Builder message = DynamicMessage.newBuilder(type);
    for (int count = depth == 0 ? 0 : random.nextInt(16); count > 0; count--) {
      FieldDescriptor field = type.getFields().get(random.nextInt(type.getFields().size()));
      Object value =
          switch (field.getJavaType()) {
            case INT -> random.nextInt();
            case LONG -> random.nextLong();
            case FLOAT -> random.nextFloat();
            case DOUBLE -> random.nextDouble();
            case BOOLEAN -> random.nextBoolean();
            case STRING -> "é".repeat(random.nextInt(80));
            case BYTE_STRING -> ByteString.copyFromUtf8("" + random.nextInt());
            case ENUM -> field.getEnumType().getValues().get(random.nextInt(2));
            case MESSAGE -> createMessage(type, random, depth - 1);
          };
      var _ =
          field.isRepeated()
              ? message.addRepeatedField(field, value)
              : message.setField(field, value);
    }
    return message.build();
  }

  private static void assertEqualMessages(ProtoMessage actual, Message expected)
      throws IOException {
    for (FieldDescriptor field : expected.getDescriptorForType().getFields()) {
      if (field.isRepeated()) {
        List<Object> elements = new ArrayList<>();
        actual.visitElements(field, elements::add);
        assertThat(elements).hasSize(expected.getRepeatedFieldCount(field));
        for (int index = 0; index < elements.size(); index++) {
          assertEqualValues(elements.get(index), expected.getRepeatedField(field, index));
        }
      } else {
        assertThat(actual.hasField(field)).as(field.getName()).isEqualTo(expected.hasField(field));
        if (actual.hasField(field) || field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
          assertEqualValues(actual.readField(field), expected.getField(field));
        }
      }
    }
  }

  private static void assertEqualValues(Object actual, Object expected) throws IOException {
    switch (expected) {
      case Message message -> assertEqualMessages((ProtoMessage) actual, message);
      case ByteString bytes -> assertThat(actual).isEqualTo(bytes.toByteArray());
      case EnumValueDescriptor constant -> assertThat(actual).isEqualTo(constant.getNumber());
      default -> assertThat(actual).isEqualTo(expected);
    }
  }
}
