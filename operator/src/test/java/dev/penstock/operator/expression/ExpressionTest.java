package dev.penstock.operator.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExpressionTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("kwh", FieldType.DOUBLE, false),
          new Field("type", FieldType.INT, false),
          new Field("status", FieldType.STRING, true),
          new Field("time", FieldType.TIMESTAMP, false),
          new Field("power factor", FieldType.DOUBLE, true),
          new Field("namespace", FieldType.STRING, false),
          new Field("nominal", FieldType.INT, true));
  private static final Batch BATCH =
      Batch.fromRows(
          SCHEMA, List.of(Arrays.asList(2.5, 3L, null, 1_000_000_001L, null, "añb", null)));

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          kwh > 2 && kwh != 3 && kwh in [1, 2.5] => bool true
          kwh * 1000 + type => double 2503.0
          type > 5 ? kwh : 0 => double 0.0
          math.greatest(kwh, 7) + math.round(kwh) => double 10.0
          [1, 2.0].map(x, x * kwh).exists(x, x == 5) => bool true
          [1, 2].all(kwh, kwh < type) => bool true
          status == null && kwh != null => bool true
          status == 'ok' => bool false
          status != null && status.startsWith('x') => bool false
          status != null ? status : 'none' => string none
          kwh < 0 ? kwh : null => double? null
          fields['power factor'] + 1 => an operand of '+' is null
          time + duration('1ns') => timestamp 1000000002
          time < timestamp('9999-01-01T00:00:00Z') => bool true
          time.getFullYear('Europe/Paris') => int 1970
          namespace.replace('ñ', '--').replace('', '.', 3) => string .a.-.-b
          namespace.matches('ñ.$') => bool true
          {'añb': 1, 'c': 2.5}[namespace] => double 1.0
          hash('hello') => int 613153351
          hash(namespace) == hash(bytes(namespace)) && hash(type) == hash('3') => bool true
          hash(status) => an operand of 'hash' is null
          ['\\uffff'].all(x, x < '😀' && x <= '😀' && '😀' > x && '😀' >= x) => bool true
          (kwh - kwh) / 0.0 in [(kwh - kwh) / 0.0] => bool false
          -0.0 in [kwh - kwh] => bool true
          math.least(1.0, (kwh - kwh) / 0.0) => double NaN
          double(math.greatest(1.0, 0.0 / 0.0, kwh)) => double NaN
          int(math.least(kwh, 7, -1)) + int(math.greatest([1, type])) + math.least(type) => int 5
          double('-1.5e1') + double('.5') + double('+2.') + int('+3') => double -9.5
          double('-Infinity') => double -Infinity
          """)
  void evaluatesExpression(String text, String expected) {
    assertThat(evaluateText(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          nominal != kwh => bool true => 'double' is null
          [kwh].exists(x, x == nominal) => bool? false => overload
          kwh > 0 ? nominal : kwh => double? null => 'double' is null
          nominal != null ? nominal : kwh => double 2.5 => double 2.5
          math.greatest(kwh, kwh, 7.5) > 7 => bool true => overload
          math.least([type, 4].map(x, x + 1)) * kwh => double 10.0 => overload
          math.trunc(kwh * 1e38) + math.trunc(-kwh * 1e37) > 2e38 => bool true => bool false
          math.trunc(-kwh) => double -2.0 => double -2.0
          status in ['ok'] => an operand of 'in' is null => bool false
          nominal in [type] => an operand of 'in' is null => bool false
          status != null && status in ['ok'] => bool false => bool false
          status in ['ok', null] => bool true => bool true
          """)
  void evaluatesEachVersionWithItsOwnSemantics(String text, String current, String initial) {
    assertThat(evaluateText(text)).isEqualTo(current);
    assertThat(evaluateText(text, ExpressionVersion.INITIAL)).contains(initial);
    assertThat(evaluateText(text, ExpressionVersion.UPGRADED))
        .isEqualTo(text.contains(" in ") ? initial : current);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          '%d %.1f'.format([type + 871687140012345675, kwh]) => string 871687140012345678 2.5 => 345700
          [namespace, type, kwh].join('-') => string añb-3-2.5 => 3.0
          [namespace, status].join('/') => is null => NULL_VALUE
          [status].map(x, x).join() => is null => NULL_VALUE
          '%s/%s'.format([namespace, status]) => is null => añb/null
          [namespace, status != null ? status : '-'].join() => string añb- => string añb-
          namespace.substring(3).indexOf('x') => int -1 => out of range
          ('😀' + namespace).indexOf('b') + namespace.indexOf('') => int 3 => int 3
          namespace.indexOf('b', 3) => int -1 => out of range
          namespace.lastIndexOf('b', size(namespace)) => int 2 => out of range
          ('😀' + namespace).indexOf('b', 2) + namespace.lastIndexOf('a', 1) => int 3 => int 3
          namespace.indexOf('b', 4) => out of range => out of range
          status.indexOf('x') => overload => overload
          time + duration(string(kwh / 150) + 'h') => timestamp 61000000001 => duration
          time + duration('-1m0.25000000001s') => timestamp -59249999999 => timestamp
          (time - (time + duration('59m59.75s'))).getMinutes() => int -59 => int -60
          (time - (time + duration('59m59.75s'))).getHours() => int 0 => int -1
          (time - time - duration('2.75s')).getSeconds() => int -2 => subtract_duration_duration
          string(time - time + duration('-2.75s')) => string -2.750s => add_duration_duration
          """)
  void correctsTextAndDurationFunctionsOnlyInANewVersion(
      String text, String current, String stored) {
    assertThat(evaluateText(text)).contains(current);
    assertThat(evaluateText(text, ExpressionVersion.UPGRADED)).contains(current);
    assertThat(evaluateText(text, ExpressionVersion.NULL_AWARE)).contains(stored);
  }

  @Test
  void subtractsADynamicDuration() {
    String result = evaluateText("string(dyn(time - time) - duration('2.75s'))");

    assumeFalse(result.contains("subtract_duration_duration"), "Expected failure: bugId=io12-7");
    assertThat(result).contains("string -2.750s");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.5F", "3d", " 1 ", "0x1p3", "1e999", "١٢", "1_0", ".", ""})
  void refusesTextThatIsNoDecimalNumber(String text) {
    for (String function : List.of("double", "int")) {
      assertThat(evaluateText("%s(type > 0 ? '%s' : '1')".formatted(function, text)))
          .contains("text='" + text + "'");
    }
  }

  @Test
  void boundsCostOfOneRecord() {
    assertThat(evaluateText("namespace" + ".replace('', 'aaaaaaaaa')".repeat(12)))
        .doesNotStartWith("string")
        .hasSizeLessThan(400);
    assertThat(evaluateText("[namespace]" + ".map(a, a + a)".repeat(40) + "[0]")).contains("1 MiB");
    assertThat(evaluateText("[0,1,2,3,4,5,6,7,8,9].all(x, ".repeat(9) + "type > 0" + ")".repeat(9)))
        .contains("10000");
  }

  @Test
  void refusesInvalidExpressions() {
    for (String text :
        List.of(
            "1 +",
            "kwh + status",
            "null",
            "[1]",
            "time - time",
            "time > timestamp('noon')",
            "namespace.matches('(')",
            "fields['x']",
            "(".repeat(500) + "1" + ")".repeat(500),
            "1" + " + 1".repeat(2000))) {
      assertThatThrownBy(() -> evaluateText(text), text)
          .isInstanceOf(InvalidExpressionException.class);
    }
  }

  private static String evaluateText(String text) {
    return evaluateText(text, ExpressionVersion.CURRENT);
  }

  private static String evaluateText(String text, int version) {
    Expression expression = new ExpressionCompiler().compileExpression(text, SCHEMA, null, version);
    Vector result = expression.evaluateBatch(BATCH);
    Field field = new Field("result", expression.getType(), expression.isNullable());
    return result.getError(0) != null
        ? result.getError(0)
        : field.getTypeName()
            + " "
            + new Batch(Schema.of(field), 1, List.of(result.toColumn(1))).getValue(0, 0);
  }
}
