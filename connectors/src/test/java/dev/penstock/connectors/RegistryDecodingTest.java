package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.TextFormat;
import com.sun.net.httpserver.HttpServer;
import dev.penstock.connectors.schemaregistry.IngestorPaths;
import dev.penstock.connectors.schemaregistry.RegistryClient;
import dev.penstock.connectors.schemaregistry.RegistrySettings;
import dev.penstock.connectors.schemaregistry.SchemaCache;
import dev.penstock.core.connector.MessageDecoder;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.JsonText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Kafka messages with keys and registered schemas, from a stub of the registry's REST API. */
class RegistryDecodingTest {
  private static final String AVRO_READING =
      """
      {'type':'record','name':'Reading','fields':[{'name':'meter','type':'string'},
        {'name':'time','type':{'type':'long','logicalType':'timestamp-micros'}},
        {'name':'tags','type':{'type':'map','values':'string'}},
        {'name':'previous','type':['null','Reading']},
        {'name':'values','type':{'type':'array','items':{'type':'record','name':'Value',
          'fields':[{'name':'wh','type':'double'}]}}}]}
      """;
  private static final String AVRO_VALUE =
      "{'meter':'m','time':1500000,'tags':{'site':'s'},'previous':null,'values':[{'wh':1.5},{'wh':2}]}";
  private static final String PROTO_READING =
      """
      syntax = "proto3";
      package grid.v1;
      import "google/protobuf/timestamp.proto";
      import "confluent/meta.proto";
      import "common/value.proto";
      option java_package = "com.example";
      enum Unused { UNUSED = 0; }
      message Other {}
      message Outer {
        message Reading {
          string meter = 1 [(confluent.field_meta) = {doc: "The id"}];
          google.protobuf.Timestamp time = 2;
          map<string, string> tags = 3;
          Reading previous = 4;
          repeated .common.Value values = 5;
          reserved 6;
        }
      }
      """;
  private static final String PROTO_VALUE =
      "040200 0a016d 1208 0801 1080cab5ee01 1a09 0a0473697465 120173"
          + " 2a09 09000000000000f83f 2a09 090000000000000040";
  private static final String READING_FIELDS =
      "meter:string time:timestamp tags_site:string wh:double";

  @TempDir Path directory;
  private final Map<String, Object> bodiesByPath = new ConcurrentHashMap<>();
  private volatile int forcedStatus;
  private volatile boolean refusesSubjects;
  private volatile String authorization;
  private HttpServer server;
  private SinkFixture fixture;
  private String registryProperties = "";
  private int schemaCount;

  @BeforeEach
  void startRegistry() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          authorization = exchange.getRequestHeaders().getFirst("Authorization");
          URI uri = exchange.getRequestURI();
          Object body =
              refusesSubjects && uri.toString().contains("?subject=")
                  ? null
                  : bodiesByPath.getOrDefault(uri.toString(), bodiesByPath.get(uri.getRawPath()));
          exchange.sendResponseHeaders(
              forcedStatus != 0 ? forcedStatus : body == null ? 404 : 200, 0);
          JsonMapper.shared()
              .writeValue(
                  exchange.getResponseBody(),
                  forcedStatus != 0 ? "" : body == null ? Map.of("error_code", 40403) : body);
        });
    server.start();
    fixture = new SinkFixture(directory);
  }

  @AfterEach
  void stopRegistry() {
    fixture.close();
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'long' | -9223372036854775808 | int | -9223372036854775808
          'int' | 7 | double | 7.0
          'float' | 0.5 | double | 0.5
          'double' | 1.7976931348623157E308 | double | 1.7976931348623157E308
          'boolean' | true | bool | true
          'string' | 'é\\'\\\\\\n' | string | 'é\\'\\\\\\n'
          'bytes' | '\\u00ff' | bytes | '/w=='
          'string' | 'open' | bytes | 'b3Blbg=='
          {'type':'fixed','name':'F','size':4} | 'open' | string | 'open'
          {'type':'fixed','name':'F','size':4} | 'open' | bytes | 'b3Blbg=='
          {'type':'fixed','name':'F','size':16,'logicalType':'uuid'} | '0123456789abcdef' | string | '30313233-3435-3637-3839-616263646566'
          {'type':'bytes','logicalType':'decimal','precision':9,'scale':'3'} | '\\u0004\\u00d2' | double | 1.234
          ['null','int'] | null | int? | null
          ['null','int'] | {'int':3} | int? | 3
          {'type':'enum','name':'E','symbols':['A','B']} | 'B' | string | 'B'
          {'type':'bytes','logicalType':'decimal','precision':9,'scale':3.0} | '\\u0004\\u00d2' | double | 1.234
          {'type':'bytes','logicalType':'decimal','precision':9,'scale':3} | '\\u0004\\u00d2' | double | 1.234
          {'type':'long','logicalType':'timestamp-millis'} | -1 | timestamp | '1969-12-31T23:59:59.999Z'
          {'type':'long','logicalType':'timestamp-nanos'} | 1 | timestamp | '1970-01-01T00:00:00.000000001Z'
          {'type':'long','logicalType':'local-timestamp-millis'} | 7200000 | timestamp | '1970-01-01T01:00:00Z'
          {'type':'int','logicalType':'date'} | 2 | timestamp | '1970-01-02T23:00:00Z'
          """)
  void convertsAvroValues(String type, String value, String fieldType, String expected)
      throws IOException {
    byte[] message =
        encodeAvro(
            "{'type':'record','name':'R','fields':[{'name':'v','type':" + type + "}]}",
            "{'v':" + value + "}");
    MessageDecoder decoder =
        createDecoder(
            "avro", "v:" + fieldType, ",'options':{'timeZone':'+01:00','decimal':'comma'}");
    assertThat(decodeRows(decoder, null, message)).isEqualTo("{'v':" + expected + "}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          3 | int32 v = 1; | `` | int | 0
          3 | optional int32 v = 1; | `` | int? | null
          3 | optional int32 v = 1; | 0800 | int? | 0
          3 | oneof o { int32 v = 1; int32 w = 2; } | 0801 1001 | int? | null
          2 | optional int32 v = 1 [default = 5]; | `` | int | 5
          2 | required string v = 1; | 0a0161 | string | 'a'
          3 | sint64 v = 1; | 0803 | int | -2
          3 | uint32 v = 1; | 08ffffffff0f | int | 4294967295
          3 | enum E { A = 0; B = 1; } E v = 1; | 0801 | string | 'B'
          3 | enum E { A = 0; } E v = 1; | 0807 | string | '7'
          3 | google.protobuf.Int32Value v = 1; | 0a00 | int? | 0
          3 | confluent.type.Decimal v = 1; | 0a06 0a0204d2 1802 | string | '12.34'
          3 | google.type.Date v = 1; | 0a07 08ea0f 1003 1802 | string | '2026-03-02'
          3 | google.type.DayOfWeek v = 1; | 0801 | string | 'MONDAY'
          3 | google.type.Fraction v = 1; | 0a04 0801 1002 | string | '{\\'numerator\\':1,\\'denominator\\':2}'
          3 | map<uint32, int32> v = 1; | 0a08 08ffffffff0f 1001 | string | '{\\'4294967295\\':1}'
          3 | repeated .M.VEntry v = 1; message VEntry { option map_entry = true; string key = 1; int32 value = 2; } | 0a05 0a0161 1001 | string | '{\\'a\\':1}'
          3 | repeated int32 v = 1; | 0a020102 0803 | string | '[1,2,3]'
          """)
  void convertsProtobufValues(
      int syntax, String field, String hex, String fieldType, String expected) {
    int id =
        registerSchema("PROTOBUF", "syntax = 'proto%d'; message M { %s }".formatted(syntax, field));
    MessageDecoder decoder =
        createDecoder("protobuf", "v:" + fieldType, ",'options':{'nestedAsStrings':true}");
    assertThat(decodeRows(decoder, null, frameHex(id, "00" + hex)))
        .isEqualTo("{'v':" + expected + "}");
  }

  @ParameterizedTest
  @CsvSource({"avro", "protobuf"})
  void readsNestedValuesAndRefusesCorruptOnesWithFormatErrors(String format) throws IOException {
    registerSubject(
        "common%2Fvalue.proto",
        "syntax = 'proto3'; package common; message Value { double wh = 1; }");
    byte[] message =
        format.equals("avro")
            ? encodeAvro(AVRO_READING, AVRO_VALUE)
            : frameHex(
                registerSchema("PROTOBUF", PROTO_READING, "common/value.proto"), PROTO_VALUE);
    MessageDecoder decoder =
        createDecoder(format, READING_FIELDS, ",'options':{'recordsPath':'values'}");

    String prefix = "{'meter':'m','time':'1970-01-01T00:00:01.500Z','tags_site':'s','wh':";
    assertThat(decodeRows(decoder, null, message)).isEqualTo(prefix + "1.5} " + prefix + "2.0}");

    Random random = new Random(1);
    int refusedCount = 0;
    for (int trial = 0; trial < 5000; trial++) {
      byte[] corrupt = Arrays.copyOf(message, message.length - random.nextInt(3));
      for (int count = 0; count < 3; count++) {
        corrupt[random.nextInt(5, corrupt.length)] = (byte) random.nextInt();
      }
      try {
        decoder.decodeMessage("", null, corrupt);
      } catch (FormatException _) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isGreaterThan(2500);
  }

  @ParameterizedTest
  @CsvSource({
    "int32 wh = 1;, 0807, 1",
    "int32 gateway = 1;, 0807, 0",
    "int32 gateway = 1;, 12020807, 1"
  })
  void readsAProtobufMessageWithoutItsRecordsAsARecordIfItHasTheirFields(
      String field, String hex, int expectedCount) {
    int id =
        registerSchema(
            "PROTOBUF",
            "syntax = 'proto3'; message M { %s repeated R readings = 2; } message R { int32 wh = 1; }"
                .formatted(field));
    MessageDecoder decoder =
        createDecoder("protobuf", "wh:int", ",'options':{'recordsPath':'readings'}");

    assertThat(decodeRows(decoder, null, frameHex(id, "00" + hex)))
        .isEqualTo("{'wh':7}".repeat(expectedCount));
  }

  /** Only the last type of {@code status} can fill {@code status_code}. */
  @ParameterizedTest
  @CsvSource({"string, 1", "repeated string, 1", "Text, 1", "Code, 0"})
  void ignoresAnElementFieldThatIsOnlyThePrefixOfAnIngestorField(String type, int expectedCount) {
    int id =
        registerSchema(
            "PROTOBUF",
            "syntax = 'proto3'; message M { int32 wh = 1; int32 status_code = 2; repeated R readings = 3; } message R { int32 wh = 1; %s status = 2; } message Text { string text = 1; } message Code { int32 code = 1; }"
                .formatted(type));
    MessageDecoder decoder =
        createDecoder(
            "protobuf", "wh:int status_code:int", ",'options':{'recordsPath':'readings'}");

    assertThat(decodeRows(decoder, null, frameHex(id, "00 0807 1001")))
        .isEqualTo("{'wh':7,'status_code':1}".repeat(expectedCount));
  }

  @Test
  void readsNoRecordFromAnEmptyProtobufBatchThatSharesOnlySomeFields() {
    int id =
        registerSchema(
            "PROTOBUF",
            "syntax = 'proto3'; message M { int32 id = 1; repeated R readings = 2; } message R { int32 id = 1; int32 wh = 2; }");
    MessageDecoder decoder =
        createDecoder("protobuf", "id:int wh:int?", ",'options':{'recordsPath':'readings'}");

    assertThat(decodeRows(decoder, null, frameHex(id, "00 0807"))).isEmpty();
  }

  @Test
  void readsEveryVersionOfAnEvolvingSchema() throws IOException {
    MessageDecoder decoder = createDecoder("avro", "wh:double phase:string?", "");
    String start = "{'type':'record','name':'R','fields':[";
    byte[] first = encodeAvro(start + "{'name':'wh','type':'int'}]}", "{'wh':1}");
    byte[] second =
        encodeAvro(
            start
                + "{'name':'added','type':'int'},{'name':'phase','type':'string'},"
                + "{'name':'energy','aliases':['wh'],'type':'double'}]}",
            "{'added':9,'phase':'a','energy':2.5}");

    assertThat(decodeRows(decoder, null, first)).isEqualTo("{'wh':1.0,'phase':null}");
    assertThat(decodeRows(decoder, null, second)).isEqualTo("{'wh':2.5,'phase':'a'}");
    MessageDecoder strict =
        createDecoder("avro", "wh:double phase:string?", ",'options':{'ignoreUnknown':false}");
    assertThatThrownBy(() -> decodeRows(strict, null, second)).hasMessageContaining("'added'");
  }

  /** In {@code type}, E is a record whose field energy has the alias wh. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          E | {'energy':2} | value_wh | `` | 2
          E | {'energy':2} | read_energy | `` | 2
          ['null',E] | {'Energy':{'energy':2}} | read_wh | `` | 2
          E | {'energy':2} | total | 'column.total':'read.wh' | 2
          {'type':'array','items':E} | [{'energy':2},{'energy':3}] | wh | 'recordsPath':'read' | 2 3
          {'type':'array','items':E} | [{'energy':2},{'energy':3}] | read_wh | 'recordsPath':'read' | 2 3
          {'type':'array','items':E} | [{'energy':2},{'energy':3}] | read_1_wh | 'ignoreElements':'read' | 3
          {'type':'map','values':E} | {'l_1':{'energy':2},'l_2':{'energy':3}} | read_l_2_wh | `` | 3
          """)
  void resolvesAvroAliasesAtEveryDepth(
      String type, String value, String field, String options, String expected) throws IOException {
    String energyType =
        "{'type':'record','name':'Energy','fields':[{'name':'energy','aliases':['wh'],'type':'int'}]}";
    byte[] message =
        encodeAvro(
            "{'type':'record','name':'R','fields':[{'name':'value','aliases':['read'],'type':%s}]}"
                .formatted(type.replace("E", energyType)),
            "{'value':" + value + "}");
    MessageDecoder decoder = createDecoder("avro", field + ":int?", ",'options':{" + options + "}");

    assertThat(decodeRows(decoder, null, message))
        .isEqualTo(expected.replaceAll("\\d", "{'" + field + "':$0}"));
  }

  @Test
  void readsTheElementsOfAnAvroMessageThatIsAnArrayAsRecords() throws IOException {
    byte[] message =
        encodeAvro(
            "{'type':'array','items':{'type':'record','name':'R','fields':[{'name':'energy','aliases':['wh'],'type':'int'},"
                + "{'name':'tags','type':{'type':'map','values':'bytes'}}]}}",
            "[{'energy':2,'tags':{'site.id':'north'}}]");

    assertThat(decodeRows(createDecoder("avro", "wh:int? tags_site_id:string", ""), null, message))
        .isEqualTo("{'wh':2,'tags_site_id':'north'}");
  }

  @ParameterizedTest
  @CsvSource({
    "long, timestamp-millis, ss, 1970-01-01T00:00:00Z",
    "long, timestamp-millis, ss.SSSSSSSSS, 1970-01-01T00:00:00Z",
    "long, local-timestamp-millis, ss, 1969-12-31T23:00:00Z",
    "int, date, ss, 1969-12-31T23:00:00Z"
  })
  void ignoresTheTimeFormatForATypedTime(
      String type, String logicalType, String secondsPattern, String expected) throws IOException {
    byte[] message =
        encodeAvro(
            "{'type':'record','name':'R','fields':[{'name':'time','type':{'type':'%s','logicalType':'%s'}}]}"
                .formatted(type, logicalType),
            "{'time':0}");
    String pattern = ("yyyy-MM-dd`T`HH:mm:" + secondsPattern + "`Z`").replace("`", "\\u0027");
    MessageDecoder decoder =
        createDecoder(
            "avro",
            "time:timestamp",
            ",'options':{'timeZone':'Europe/Paris','timeFormat':'" + pattern + "'}");

    assertThat(decodeRows(decoder, null, message)).isEqualTo("{'time':'" + expected + "'}");
  }

  @ParameterizedTest
  @CsvSource({
    "google.protobuf.Timestamp, 0a00, 1970-01-01T00:00:00Z",
    "string, 0a14313937302d30312d30315430303a30303a30305a, 1969-12-31T23:00:00Z"
  })
  void appliesTheTimeFormatToProtobufTextOnly(String type, String hex, String expected) {
    int id =
        registerSchema(
            "PROTOBUF",
            "syntax = 'proto3'; import 'google/protobuf/timestamp.proto'; message M { %s time = 1; }"
                .formatted(type));
    String pattern = "yyyy-MM-dd`T`HH:mm:ss`Z`".replace("`", "\\u0027");
    MessageDecoder decoder =
        createDecoder(
            "protobuf",
            "time:timestamp",
            ",'options':{'timeZone':'Europe/Paris','timeFormat':'" + pattern + "'}");

    assertThat(decodeRows(decoder, null, frameHex(id, "00" + hex)))
        .isEqualTo("{'time':'" + expected + "'}");
  }

  @Test
  void resolvesTheAliasesOfOneAvroTypeSeparatelyAtEachPath() throws IOException {
    byte[] message =
        encodeAvro(
            "{'type':'record','name':'R','fields':[{'name':'energy','aliases':['wh'],'type':'int'},"
                + "{'name':'previous','type':['null','R']}]}",
            "{'energy':2,'previous':{'R':{'energy':1,'previous':null}}}");
    MessageDecoder decoder =
        createDecoder("avro", "wh:int? energy_unit:string? previous_energy:int?", "");

    assertThat(decodeRows(decoder, null, message))
        .isEqualTo("{'wh':2,'energy_unit':null,'previous_energy':1}");
  }

  @Test
  void resolvesTheAliasOfARecordWhoseNameStartsAnotherField() throws IOException {
    byte[] message =
        encodeAvro(
            "{'type':'record','name':'R','fields':[{'name':'energy','aliases':['reading'],'type':"
                + "{'type':'record','name':'E','fields':[{'name':'wh','type':'int'}]}}]}",
            "{'energy':{'wh':2}}");
    assertThat(
            decodeRows(
                createDecoder("avro", "reading_wh:int? energy_source:string?", ""), null, message))
        .isEqualTo("{'reading_wh':2,'energy_source':null}");
  }

  @Test
  void readsTheOnlyFieldOfAnAvroKeyAsText() throws IOException {
    byte[] message = encodeAvro("{'type':'record','name':'R','fields':[]}", "{}");
    byte[] key =
        encodeAvro(
            "{'type':'record','name':'K','fields':[{'name':'id','type':'bytes'}]}", "{'id':'m7'}");
    assertThat(
            decodeRows(createDecoder("avro", "meter:string", ",'keyField':'meter'"), key, message))
        .isEqualTo("{'meter':'m7'}");
  }

  @ParameterizedTest
  @CsvSource({", 00, a", ", 02, ", ", 04, b", "declared, 02, b", "descriptor, 02, a"})
  void selectsAMessageAfterAMapOnlyByAnUnambiguousIndex(
      String numbering, String indexHex, String expectedField) {
    registryProperties = numbering == null ? "" : ",'messageIndexes':'%s'".formatted(numbering);
    int id =
        registerSchema(
            "PROTOBUF",
            "syntax = 'proto3'; message M { map<string, string> tags = 1; message A { int32 a = 1; } message B { int32 b = 1; } }");
    MessageDecoder decoder = createDecoder("protobuf", "a:int? b:int?", "");
    byte[] message = frameHex(id, "04 00" + indexHex + "0807");
    if (expectedField == null) {
      assertThatThrownBy(() -> decodeRows(decoder, null, message))
          .hasMessageContaining("messageIndexes");
    } else {
      assertThat(decodeRows(decoder, null, message)).contains("'%s':7".formatted(expectedField));
    }
  }

  @Test
  void readsProtobufSchemasThatAreDescriptorsInBase64() throws Exception {
    registerSubject(
        "v.proto",
        encodeDescriptor(
            "message_type { name: 'V' field { name: 'wh' number: 1 type: TYPE_INT32 } }"));
    int id =
        registerSchema(
            "PROTOBUF",
            encodeDescriptor(
                "dependency: 'v.proto' message_type { name: 'M' field { name: 'v' number: 1 type_name: '.V' } }"),
            "v.proto");
    assertThat(
            decodeRows(
                createDecoder("protobuf", "v_wh:int", ""), null, frameHex(id, "00 0a020807")))
        .isEqualTo("{'v_wh':7}");
  }

  @ParameterizedTest
  @CsvSource({"declared, b", "descriptor, a"})
  void selectsAMessageAfterAMapOfADescriptor(String numbering, String expectedField)
      throws Exception {
    registryProperties = ",'messageIndexes':'%s'".formatted(numbering);
    int id =
        registerSchema(
            "PROTOBUF",
            encodeDescriptor(
                """
                message_type { name: 'M'
                  field { name: 'tags' number: 1 label: LABEL_REPEATED type_name: '.M.TagsEntry' }
                  nested_type { name: 'TagsEntry' options { map_entry: true }
                    field { name: 'key' number: 1 type: TYPE_STRING }
                    field { name: 'value' number: 2 type: TYPE_STRING } }
                  nested_type { name: 'A' field { name: 'a' number: 1 type: TYPE_INT32 } }
                  nested_type { name: 'B' field { name: 'b' number: 1 type: TYPE_INT32 } } }
                """));
    MessageDecoder decoder = createDecoder("protobuf", "a:int? b:int?", "");
    assertThat(decodeRows(decoder, null, frameHex(id, "04 00020807")))
        .contains("'%s':7".formatted(expectedField));
  }

  private static String encodeDescriptor(String text) throws Exception {
    return Base64.getEncoder()
        .encodeToString(
            TextFormat.parse("syntax: 'proto3' " + text, FileDescriptorProto.class).toByteArray());
  }

  @Test
  void readsAvroBytesAsUtf8InAStringField() throws IOException {
    String schema = "{'type':'record','name':'R','fields':[{'name':'v','type':'bytes'}]}";
    MessageDecoder decoder = createDecoder("avro", "meter:string v:string", ",'keyField':'meter'");
    byte[] key = frameHex(registerSchema("AVRO", "'bytes'"), "6d31");
    byte[] message = encodeAvro(schema, "{'v':'open'}");

    assertThat(decodeRows(decoder, key, message)).isEqualTo("{'meter':'m1','v':'open'}");
    assertThatThrownBy(() -> decodeRows(decoder, key, encodeAvro(schema, "{'v':'ÿ'}")))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("UTF-8");
    assertThatThrownBy(
            () -> decodeRows(decoder, frameHex(registerSchema("AVRO", "'bytes'"), "ff"), message))
        .isInstanceOf(FormatException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          int    | 'bytes' | UTF-8
          string | 'bytes' | UTF-8
          string | {'type':'fixed','name':'D','size':12,'logicalType':'duration'} | needs a bytes field
          """)
  void readsABinaryValueOfAFieldsOwnNameOnlyWithoutItsColumn(
      String type, String avroType, String expectedCause) throws IOException {
    MessageDecoder decoder =
        createDecoder("avro", "id:%s?".formatted(type), ",'options':{'column.id':'serial'}");
    String schemaStart =
        "{'type':'record','name':'R','fields':[{'name':'id','type':%s}".formatted(avroType);
    String binary = "'id':'%s'".formatted("ÿ".repeat(12));
    byte[] withColumn =
        encodeAvro(
            schemaStart + ",{'name':'serial','type':'string'}]}", "{" + binary + ",'serial':'7'}");
    byte[] withoutColumn = encodeAvro(schemaStart + "]}", "{" + binary + "}");

    assertThat(decodeRows(decoder, null, withColumn)).matches("\\{'id':'?7'?}");
    assertThatThrownBy(() -> decodeRows(decoder, null, withoutColumn))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining(expectedCause);
  }

  @Test
  void resolvesTransitiveAvroReferences() {
    registerSubject("g.Unit", "{'type':'enum','name':'g.Unit','symbols':['WH','KWH']}");
    registerSubject(
        "g.Energy",
        "{'type':'record','name':'g.Energy','fields':[{'name':'unit','type':'Unit'}]}",
        "g.Unit");
    int id = registerSchema("AVRO", "['g.Unit','g.Energy']", "g.Energy", "g.Unit");
    assertThat(decodeRows(createDecoder("avro", "unit:string", ""), null, frameHex(id, "0202")))
        .isEqualTo("{'unit':'KWH'}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'type':'array','items':'null'} | 80a8d6b907 | (?i)too large|exceed
          'string' | feffffff0f | truncated
          'R' | 00 | nested too deeply
          'int' | 0000 | bytes follow
          'Missing' | 00 | Cannot read schemaId=1
          """)
  void refusesAnInvalidAvroMessage(String type, String hex, String expected) {
    int id =
        registerSchema(
            "AVRO", "{'type':'record','name':'R','fields':[{'name':'v','type':" + type + "}]}");
    assertThatThrownBy(
            () -> decodeRows(createDecoder("avro", "v:int", ""), null, frameHex(id, hex)))
        .isInstanceOf(FormatException.class)
        .hasMessageFindingMatch(expected);
  }

  @Test
  void fillsTheKeyFieldOfRecordsThatLackIt() throws IOException {
    MessageDecoder decoder = createDecoder("json", "meter:int", ",'keyField':'meter'");
    int id = registerSchema("JSON", "{}");
    byte[] message = frameBytes(id, "{} {\"meter\":8}".getBytes(StandardCharsets.UTF_8));
    String keySchema =
        "{'type':'record','name':'K','fields':[{'name':'site','type':'int'},{'name':'meter','type':'long'}]}";

    for (byte[] key :
        List.of(
            new byte[] {'7'},
            encodeAvro("'long'", "7"),
            encodeAvro(keySchema, "{'site':1,'meter':7}"))) {
      assertThat(decodeRows(decoder, key, message)).isEqualTo("{'meter':7} {'meter':8}");
    }
    assertThatThrownBy(() -> decodeRows(decoder, null, message)).hasMessageContaining("has no key");
    assertThatThrownBy(() -> decodeRows(decoder, new byte[] {'x'}, message))
        .hasMessage("keyField 'meter', key 'x': expected type int");
  }

  @ParameterizedTest
  @CsvSource({"200", "302", "401", "403", "404", "429", "500"})
  void blamesNoMessageForAnAnswerThatIsNotAboutItsId(int status) {
    forcedStatus = status;
    SchemaCache cache =
        new SchemaCache(readSettings(), new SecretResolver("", directory), IngestorPaths.NONE);
    cache.skipReplicationDelay();
    assertThatThrownBy(() -> cache.resolveTranscoder("t", frameHex(1, "00"), "avro"))
        .isInstanceOf(SchemaCache.UnavailableException.class)
        .cause()
        .hasMessageContaining("status=" + status);
  }

  @Test
  void readsTheMessagesOfAFileThatOnlyExportsAnother() {
    registerSubject("m.proto", "syntax = 'proto3'; message M { int32 v = 1; }");
    int id = registerSchema("PROTOBUF", "syntax = 'proto3'; import public 'm.proto';", "m.proto");
    assertThat(decodeRows(createDecoder("protobuf", "v:int", ""), null, frameHex(id, "00 0807")))
        .isEqualTo("{'v':7}");
  }

  @ParameterizedTest
  @CsvSource({"6d37, m7", "026d, \\u0002m"})
  void readsAnAvroKeyOfBytesWithoutALength(String hex, String expected) throws IOException {
    byte[] message = encodeAvro("{'type':'record','name':'R','fields':[]}", "{}");
    byte[] key = frameHex(registerSchema("AVRO", "'bytes'"), hex);
    MessageDecoder decoder = createDecoder("avro", "meter:string", ",'keyField':'meter'");
    assertThat(decodeRows(decoder, key, message)).isEqualTo("{'meter':'" + expected + "'}");
  }

  @Test
  void takesNoOtherFieldOfAProtobufKeyThatLacksTheKeyField() throws IOException {
    byte[] message = frameHex(registerSchema("PROTOBUF", "syntax = 'proto3'; message M {}"), "00");
    int keyId =
        registerSchema(
            "PROTOBUF",
            "syntax = 'proto3'; message K { string site = 1; optional string meter = 2; }");
    MessageDecoder decoder = createDecoder("protobuf", "meter:string", ",'keyField':'meter'");
    assertThat(decodeRows(decoder, frameHex(keyId, "00 0a0173 12016d"), message))
        .isEqualTo("{'meter':'m'}");
    assertThatThrownBy(() -> decodeRows(decoder, frameHex(keyId, "00 0a0173"), message))
        .hasMessageContaining("keyField 'meter'");
  }

  @Test
  void countsTheIndexesOfAnAvroArrayAcrossItsBlocks() {
    int id =
        registerSchema(
            "AVRO",
            "{'type':'record','name':'R','fields':[{'name':'v','type':{'type':'array','items':'bytes'}}]}");
    MessageDecoder decoder = createDecoder("avro", "v_0:bytes v_1:string", "");
    assertThat(decodeRows(decoder, null, frameHex(id, "02 0261 02 0262 00")))
        .isEqualTo("{'v_0':'YQ==','v_1':'b'}");
  }

  @Test
  void selectsTheContextOfAnIdAndOfItsReferencesByTheTopic() {
    String schema = "syntax = 'proto3'; import 'v.proto'; message M { V v = 1; }";
    int id = registerSchema("PROTOBUF", schema, "v.proto");
    registerSubject("v.proto", "syntax = 'proto3'; message V { int32 a = 1; int32 b = 2; }");
    registerSubject(
        "%3A.east%3Av.proto", "syntax = 'proto3'; message V { int32 b = 1; int32 a = 2; }");
    bodiesByPath.put(
        "/schemas/ids/" + id + "?subject=linked-value",
        createBody("PROTOBUF", schema, "v.proto").put("subject", ":.east:linked-value"));
    MessageDecoder decoder = createDecoder("protobuf", "v_a:int v_b:int", "");
    byte[] message = frameHex(id, "00 0a04 0801 1002");

    assertThat(decodeRows(decoder, "t", null, message)).isEqualTo("{'v_a':1,'v_b':2}");
    assertThat(decodeRows(decoder, "linked", null, message)).isEqualTo("{'v_a':2,'v_b':1}");
    refusesSubjects = true;
    assertThat(decodeRows(decoder, "other", null, message)).isEqualTo("{'v_a':1,'v_b':2}");
  }

  @Test
  void refusesAMessageThatARuleHasEncoded() {
    ObjectNode body = createBody("PROTOBUF", "syntax = 'proto3'; message M { int32 v = 1; }");
    body.putObject("ruleSet").putArray("encodingRules").addObject().put("type", "ENCRYPT_PAYLOAD");
    bodiesByPath.put("/schemas/ids/1", body);
    MessageDecoder decoder = createDecoder("protobuf", "v:int", "");
    assertThatThrownBy(() -> decodeRows(decoder, null, frameHex(1, "00 0807")))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("type=ENCRYPT_PAYLOAD");
  }

  @Test
  void sendsTheCurrentCredentials() throws IOException {
    SecretResolver secrets = new SecretResolver("", directory);
    Files.writeString(directory.resolve("secret"), "p");
    registryProperties = ",'username':'u','password':{'file':'secret'}";
    assertThat(RegistryClient.checkAccess(readSettings(), secrets)).isEmpty();
    assertThat(authorization).isEqualTo("Basic dTpw");

    Files.writeString(directory.resolve("secret"), "rotated");
    registryProperties = ",'token':{'file':'secret'}";
    forcedStatus = 401;
    assertThat(RegistryClient.checkAccess(readSettings(), secrets)).hasSize(1);
    assertThat(authorization).isEqualTo("Bearer rotated");
  }

  private RegistrySettings readSettings() {
    return RegistrySettings.read(PropertyReader.of(createIngestor("avro", "").path("source")));
  }

  private JsonNode createIngestor(String format, String sourceProperties) {
    return SinkFixture.parseJson(
        """
        {'format':'%s','source':{'type':'kafka','brokers':['127.0.0.1:1'],'topics':['t'],
          'schemaRegistry':{'url':'http://127.0.0.1:%d/'%s}%s}}
        """
            .formatted(
                format, server.getAddress().getPort(), registryProperties, sourceProperties));
  }

  private MessageDecoder createDecoder(String format, String fields, String sourceProperties) {
    Schema schema =
        new Schema(
            Stream.of(fields.split(" ", -1))
                .map(field -> field.split("[:?]", -1))
                .map(parts ->
                    new Field(
                        parts[0],
                        FieldType.valueOf(parts[1].toUpperCase(Locale.ROOT)),
                        parts.length > 2))
                .toList());
    JsonNode ingestor = createIngestor(format, sourceProperties);
    assertThat(fixture.registry.validateSource(ingestor, schema)).isEmpty();
    return fixture.registry.createMessageDecoder(ingestor, schema);
  }

  private static String decodeRows(MessageDecoder decoder, byte[] key, byte[] message) {
    return decodeRows(decoder, "t", key, message);
  }

  private static String decodeRows(
      MessageDecoder decoder, String topic, byte[] key, byte[] message) {
    Batch batch = decoder.decodeMessage(topic + "/0@0", key, message).batch();
    return IntStream.range(0, batch.rowCount())
        .mapToObj(row -> JsonText.formatRow(batch, row).replace('"', '\''))
        .collect(Collectors.joining(" "));
  }

  private int registerSchema(String type, String text, String... references) {
    bodiesByPath.put("/schemas/ids/" + ++schemaCount, createBody(type, text, references));
    return schemaCount;
  }

  private void registerSubject(String subject, String text, String... references) {
    bodiesByPath.put("/subjects/" + subject + "/versions/1", createBody("", text, references));
  }

  private static ObjectNode createBody(String type, String text, String... references) {
    return JsonMapper.shared()
        .valueToTree(
            Map.of(
                "schemaType", type,
                "schema", text.replace('\'', '"'),
                "references",
                    Stream.of(references)
                        .map(name -> Map.of("name", name, "subject", name, "version", 1))
                        .toList()));
  }

  private byte[] encodeAvro(String schemaText, String json) throws IOException {
    var schema = new org.apache.avro.Schema.Parser().parse(schemaText.replace('\'', '"'));
    Object value =
        new GenericDatumReader<>(schema)
            .read(null, DecoderFactory.get().jsonDecoder(schema, json.replace('\'', '"')));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(value, EncoderFactory.get().directBinaryEncoder(output, null));
    return frameBytes(registerSchema("AVRO", schemaText), output.toByteArray());
  }

  private static byte[] frameHex(int schemaId, String hex) {
    return frameBytes(schemaId, HexFormat.of().parseHex(hex.replace(" ", "")));
  }

  private static byte[] frameBytes(int schemaId, byte[] body) {
    return ByteBuffer.allocate(5 + body.length).put((byte) 0).putInt(schemaId).put(body).array();
  }
}
