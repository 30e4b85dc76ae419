package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In the inputs, a backtick is a line feed, a caret a carriage return, and @ a valid timestamp. */
class CsvFormatTest {
  private static final Schema SCHEMA =
      Samples.parseSchema("meter:string time:timestamp kwh:double volts:double? status:string?");
  private static final String ORDERED = "timeZone=Europe/Paris&repeatedHour=ordered&series=meter";

  /** Decodes {@code text} at once and byte by byte, which must give one outcome. */
  private static List<String> decode(String text, String options) {
    byte[] data =
        text.replace('`', '\n')
            .replace('^', '\r')
            .replace("@", "2026-03-02T17:30:00Z")
            .getBytes(StandardCharsets.UTF_8);
    Supplier<StreamDecoder> decoders =
        Formats.CSV.createStreamDecoders(SCHEMA, Samples.parseOptions(options));
    Supplier<Batch> decodeBytes =
        () -> Samples.decodeInPieces(decoders.get(), data, 1, new Random(1));
    List<String> lines;
    try {
      lines = Samples.toJsonLines(decoders.get().decode(data, 0, data.length, true).batch());
    } catch (FormatException e) {
      assertThatThrownBy(decodeBytes::get).hasMessage(e.getMessage());
      throw e;
    }
    assertThat(Samples.toJsonLines(decodeBytes.get())).isEqualTo(lines);
    return lines;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          meter,time,kwh`007,@,1234.5                                             | ~~
          ~\uFEFFmeter;time;kwh^`007;@;1234,5^`~                                  | ~~
          meter,time,kwh^007,@,1234.5^                                            | ~~
          meter;time;kwh`007;@;1.234,5                                            | ~~
          meter\ttime\tkwh`007\t@\t1,234.50                                       | ~~
          meter,time,kwh`007,@,"1234,5"                                           | decimal=comma
          meter;time;kwh`007;@;1234.500                                           | ~~
          sep=;`Export of 2 March;;``meter;time;kwh`;;`007;@;1234,5``             | ~~
          Site,North,1`meter,time,kwh`007,@,1234.5                                | headerLine=2
          METER, Time, k Wh [kWh], Volts (V)`007, @, 1234.5, ?                    | ~~
          "meter","time","kwh","status"`"007","@","1234.5",""                     | ~~
          meter,time,kwh,volts,status,`007,@,1234.5,Null,,                        | ~~
          meter,time,kwh,volts,status`007,@,1234.5,-999,?                         | nullValues=?,-999
          meter,time,kwh`meter,time,kwh`007,@,1234.5                              | ~~
          _id,_revision,meter,time,kwh`a-1,4,007,@,1234.5                         | ~~
          meter,time,kwh,site`007,@,1234.5,north                                  | ignoreUnknown=true
          ,kWh`1772472600000000000,1234.5                                         | constant.meter=007
          id,when,energy`007,1772472600000,1234.5                                 | column.meter=id&column.time=#2&column.kwh=energy
          meter;Date;Time;kwh`007;02/03/2026;18:30:00;1234,5                      | dateOrder=dmy&timeZone=Europe/Paris
          meter,day,clock,kwh`007,3/2/26,5:30 PM,1234.5                           | column.time=day+clock&dateOrder=mdy&timeZone=UTC
          meter,time,kwh`007,02.03.2026 18:30+01,1234.5                           | ~~
          meter,time,kwh`007,2-Mar-2026 17:30:00 UTC,1234.5                       | ~~
          meter,time,kwh`007,20260302T173000Z,1234.5                              | ~~
          meter,time,kwh`007,202603021730,1234.5                                  | timeZone=UTC
          meter,time,kwh`007,20260302173000000,1234.5                             | timeZone=UTC
          meter,time,kwh`007,20260302,1234.5                                      | timeZone=-17:30
          meter,time,kwh`007,2026030218,1234.5                                    | timeFormat=yyyyMMddHH&timeZone=+00:30
          meter,time,kwh`007,260302183000+01,1234.5                               | timeFormat=yyMMddHHmmssX
          ~\uFEFFmeter,time,kwh`\uFEFFmeter,time,kwh^`007,@,1234.5`"meter",time,kwh~ | ~~
          meter,time,kwh`007,2026-03-02 24:00,1234.5                              | timeZone=+06:30
          """)
  void readsAnExportLikeTheCleanFile(String input, String options) {
    assertThat(decode(input, options))
        .containsExactly(
            "{\"meter\":\"007\",\"time\":\"2026-03-02T17:30:00Z\",\"kwh\":1234.5,\"volts\":null,\"status\":null}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          meter;time;kwh`a;@;4.216                  | ~~ | line 2, column 3 ('kwh'), field 'kwh', value '4.216' | option decimal
          meter,time,kwh`a,@,"4,216"                | ~~ | line 2, column 3 | option decimal
          meter,time,kwh`a,@,"4,2"                  | ~~ | line 2, column 3 | decimal=comma
          meter,time,kwh`a,@,4,2                    | ~~ | line 2: expected 3 columns | needs quotes
          meter,time,kwh,volts`a,@,4                | ~~ | line 2: expected 4 columns | column 4 ('volts') is missing
          meter,time,kwh``a,01/02/2026 10:00Z,1     | ~~ | line 3, column 2 | dateOrder
          meter,time,kwh`a,2026-01-02 10:00,1       | ~~ | line 2, column 2 | timeZone
          meter,time,kwh`a,46083.729,1              | ~~ | line 2, column 2 | epochUnit
          meter,time,kwh`a,2026030208,1             | timeZone=UTC | line 2, column 2 | timeFormat
          meter,time,kwh`a,2603020815,1             | timeZone=UTC | line 2, column 2 | timeFormat
          meter,time,kwh`a,201102030405,1           | timeZone=UTC | line 2, column 2 | timeFormat
          meter,time,kwh`a,2026030208150000,1       | timeZone=UTC | line 2, column 2 | timeFormat
          meter,time,kwh`a,2026023008,1             | timeZone=UTC&timeFormat=yyyyMMddHH | line 2, column 2 | not a valid date
          meter,time,kwh [a]`a,@,1`meter,time,kwh [b]`a,@,1 | ~~ | line 3: this header differs | units
          meter,time,kwh,volts`a,@,1,2`meter,time,volts,kwh | ~~ | line 3: this header differs | order
          meter,time,kwh`a,1.77247E+18,1            | ~~ | line 2, column 2 | in full
          meter,time,kwh`a,2026-10-25 02:30,1       | timeZone=Europe/Paris | line 2, column 2 | repeatedHour
          meter,time,kwh`a,2026-03-29 02:30,1       | timeZone=Europe/Paris | line 2, column 2 | does not exist
          meter,Date,Time,kwh`a,2026-03-29,,1       | timeZone=UTC | line 2, column 2 | time of day
          meter,time,kwh`"a`b",@,1`a,@,?            | ~~ | line 4, column 3 | double? allows null
          meter,time,kwh`,@,1                       | ~~ | line 2, column 1 | required
          meter,time,kwh,status`a,@,1,Null          | ~~ | line 2, column 4 | nullValues
          meter,time,kwh`a,@,NaN                    | ~~ | line 2, column 3 | allowNonFinite
          Title`time,kwh`@,1                        | ~~ | line 2: the header has no column | constant.meter
          meter,time,kwh,site`a,@,1,x               | ~~ | line 1, column 4 ('site') | ignoreUnknown
          meter,time,kwh,`a,@,1,x                   | ~~ | line 2, column 4 | column.FIELD
          meter,time,kwh [a],kwh [b]`a,@,1,2        | ~~ | line 1: column 4 | column.kwh
          a,@,1`meter,time,kwh`a,@,1                | ~~ | line 1: this line precedes | headerLine=2
          meter,time`a,@`meter,time,kwh`a,@,1       | ~~ | line 2: this line precedes | headerLine=3
          a,@,1,,,,,`meter,time,kwh,volts,status,,,`a,@,1,,,,, | ~~ | line 1: this line precedes | headerLine=2
          a;@;1,5`meter,time,kwh`a,@,1              | ~~ | line 1: this line precedes | headerLine=2
          a,@,1`meter,time,kwh,volts`a,@,1,230      | ~~ | line 1: this line precedes | headerLine=2
          At,Device,Energy`@,a,1`meter,time,kwh,volts`a,@,1,2 | ~~ | line 2: this line precedes | headerLine=3
          1,2,a`3,4,b`meter,time,kwh,volts`a,@,1,2  | ~~ | line 1: this line precedes | headerLine=3
          meter,time,kwh`a,@,1                      | constant.meter=b | line 1 | conflicts
          meter,time,kwh`"a,@,1`b,@,1               | ~~ | line 2 | never closed
          """)
  void namesTheLineColumnAndOption(String input, String options, String location, String remedy) {
    assertThatThrownBy(() -> decode(input, options))
        .isInstanceOf(FormatException.class)
        .hasMessageStartingWith(location)
        .hasMessageContaining(remedy);
  }

  @Test
  void skipsALabelWithADateIfOnlyTheKeyAndTimeAreRequired() {
    assertThat(
            decode(
                "Redwater Grid, January 2026`Exported,@`meter,time,volts`a,@,230",
                "constant.kwh=1"))
        .hasSize(1);
  }

  @Test
  void skipsExportDetailsAboveTheHeader() {
    String table = "meter,time,kwh,volts,status`a,@,1,230,ok";
    assertThat(
            decode("Report 7,,,,`Meter,12345`Exported,@`Period,2026-03-01,2026-03-31`" + table, ""))
        .isEqualTo(decode(table, ""));
  }

  @Test
  void resolvesASeparatorFromTheSameRowOnly() {
    assertThat(decode("meter;time;kwh;volts`a;@;4.216;230.5`a;@;4.216;230,5", ""))
        .satisfiesExactly(
            line -> assertThat(line).contains(":4.216,"),
            line -> assertThat(line).contains(":4216.0,"));
    assertThatThrownBy(() -> decode("meter;time;kwh`a;@;0.5`a;@;4.216", ""))
        .hasMessageStartingWith("line 3");
  }

  @Test
  void ordersTheRepeatedHourPerSeries() {
    StringBuilder text = new StringBuilder("meter,time,kwh`");
    for (String time : List.of("01:30", "02:00", "02:30", "02:00", "02:30", "03:00")) {
      text.append("a,2026-10-25 %1$s,1`b,2026-10-25 %1$s,1`".formatted(time));
    }
    assertThat(
            decode(text.toString(), ORDERED).stream()
                .filter(line -> line.contains("\"b\""))
                .map(line -> line.replaceFirst(".*T(.{5}).*", "$1")))
        .containsExactly("23:30", "00:00", "00:30", "01:00", "01:30", "02:00");
  }

  @Test
  void takesAnEqualLocalTimeAsTheNextHourOnlyInAnHourlySeries() {
    String hourly =
        "meter,time,kwh,status`a,2026-10-25 01:00,1,x`a,2026-10-25 02:00,1,x`a,2026-10-25 02:00,1,x`";
    assertThat(decode(hourly, ORDERED).getLast()).contains("T01:00:00Z");
    assertThatThrownBy(() -> decode(hourly + "a,2026-10-25 02:00,1,y", ORDERED))
        .hasMessageContaining("the same time");
    String channels = hourly.replaceAll("(a,[^`]*)x`", "$1x`$1y`");
    assertThatThrownBy(() -> decode(channels, ORDERED))
        .hasMessageStartingWith("line 5")
        .hasMessageContaining("series=meter,channel");
    assertThat(
            decode(channels, ORDERED + ",status").stream()
                .map(line -> line.replaceFirst(".*T(.{5}).*", "$1")))
        .containsExactly("23:00", "23:00", "00:00", "00:00", "01:00", "01:00");
    assertThatThrownBy(() -> decode(hourly.replace("01:00", "01:45"), ORDERED))
        .hasMessageContaining("the same time");
  }

  @Test
  void skipsARepeatedHeaderIfEveryFieldIsAString() {
    byte[] data = "\uFEFFa,b\n1,2\n\uFEFFa,b\r\n3,4\na,b".getBytes(StandardCharsets.UTF_8);
    Decoder decoder =
        Formats.CSV.createDecoder(Samples.parseSchema("a:string b:string"), DecodeOptions.DEFAULT);
    assertThat(Samples.toRows(decoder.decode(data)))
        .containsExactly(List.of("1", "2"), List.of("3", "4"));
  }

  @Test
  void refusesARequestThatStartsInsideTheRepeatedHour() {
    assertThatThrownBy(() -> decode("meter,time,kwh`a,2026-10-25 02:30,1", ORDERED))
        .hasMessageContaining("no earlier CSV row");
  }

  @Test
  void writesAHeaderAndDistinguishesNullFromEmpty() {
    Batch batch =
        Batch.fromRows(
            SCHEMA,
            List.of(
                Arrays.asList("a,\"b\"", 0L, 1.5, null, ""),
                Arrays.asList("c", 1L, 2.0, 3.0, null)));
    OutputBuffer output = new OutputBuffer();
    Formats.CSV
        .createEncoder(SCHEMA)
        .encodeBody(
            List.of(Records.of(new Origin(36, 5, 2, 0), batch, batch.columns().getFirst())),
            output);
    assertThat(output.toString().lines())
        .containsExactly(
            "_id,_revision,meter,time,kwh,volts,status",
            "10-5,2,\"a,\"\"b\"\"\",1970-01-01T00:00:00Z,1.5,,\"\"",
            "10-6,2,c,1970-01-01T00:00:00.000000001Z,2.0,3.0,");
  }

  @Test
  void refusesInvalidOptions() {
    assertThatThrownBy(() -> decode("", "timezone=UTC"))
        .hasMessageContaining("Unknown option 'timezone'")
        .hasMessageContaining("timeZone");
    assertThatThrownBy(() -> decode("", "timeFormat=HH:mm")).hasMessageContaining("whole date");
    assertThatThrownBy(() -> decode("", "epochUnit=h")).hasMessageContaining("s ms us ns");
    assertThatThrownBy(() -> decode("", "constant.kwh=x"))
        .hasMessageContaining("expected type double");
    assertThatThrownBy(() -> decode("", "column.other=x")).hasMessageContaining("no field 'other'");
  }
}
