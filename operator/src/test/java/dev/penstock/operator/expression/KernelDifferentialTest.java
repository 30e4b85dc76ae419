package dev.penstock.operator.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the kernels with cel-java's runtime on random expressions and boundary values. */
class KernelDifferentialTest {
  private static final int ROW_COUNT = 48;
  private static final Pattern PLACEHOLDER = Pattern.compile("#(.)");
  private static final Schema SCHEMA =
      Schema.of(
          new Field("i", FieldType.INT, false),
          new Field("j", FieldType.INT, true),
          new Field("x", FieldType.DOUBLE, false),
          new Field("y", FieldType.DOUBLE, true),
          new Field("s", FieldType.STRING, false),
          new Field("u", FieldType.STRING, true),
          new Field("p", FieldType.BOOL, false),
          new Field("q", FieldType.BOOL, true),
          new Field("t", FieldType.TIMESTAMP, false),
          new Field("w", FieldType.TIMESTAMP, true));
  private static final Map<FieldType, List<Object>> VALUES =
      Map.of(
          FieldType.INT, List.of(0L, 1L, -1L, 7L, -250L, 1L << 32, Long.MAX_VALUE, Long.MIN_VALUE),
          FieldType.DOUBLE,
              List.of(
                  0.0,
                  -0.0,
                  0.5,
                  -0.3,
                  -2.5,
                  0.49999999999999994,
                  7.0,
                  0x1p63,
                  -0x1p63,
                  1e308,
                  Double.NaN,
                  Double.NEGATIVE_INFINITY),
          FieldType.STRING, List.of("", "a", "ab", "Zb", "ñ", "añ😀", "😀", "\uffff", "12"),
          FieldType.BOOL, List.of(true, false),
          FieldType.TIMESTAMP,
              List.of(0L, -1L, 999_999_999L, 1_700_000_000_123_456_789L, -86_400_000_000_001L));
  private static final Map<String, List<String>> LEAVES =
      Map.of(
          "I",
          List.of("i", "j", "0", "-1", "3"),
          "D",
          List.of("x", "y", "0.0", "2.5"),
          "S",
          List.of("s", "u", "'a'", "''"),
          "B",
          List.of("p", "q", "true", "false"),
          "T",
          List.of("t", "w", "timestamp(1)"));
  private static final Map<String, List<String>> TEMPLATES =
      Map.of(
          "I",
              List.of(
                  "#I + #I",
                  "#I - #I",
                  "#I * #I",
                  "#I / #I",
                  "#I % #I",
                  "-#I",
                  "math.abs(#I)",
                  "int(#D)",
                  "int(#T)",
                  "size(#S)",
                  "hash(#S)",
                  "hash(#I)",
                  "#T.getHours()",
                  "#T.getMinutes()",
                  "#T.getSeconds()",
                  "#B ? #I : #I",
                  "#B ? #I : null",
                  "#S.indexOf(#S)"),
          "D",
              List.of(
                  "#D + #D",
                  "#D - #I",
                  "#D * #D",
                  "#D / #D",
                  "-#D",
                  "double(#I)",
                  "math.abs(#D)",
                  "math.floor(#D)",
                  "math.ceil(#D)",
                  "math.round(#D)",
                  "math.sqrt(#D)",
                  "#B ? #D : #I"),
          "S",
              List.of(
                  "#S + #S",
                  "string(#I)",
                  "#S.lowerAscii()",
                  "#S.upperAscii()",
                  "#B ? #S : #S",
                  "#S.trim()"),
          "T", List.of("#T + duration('90m')", "#T - (#T - #T)", "#B ? #T : #T"),
          "B",
              List.of(
                  "#B && #B",
                  "#B || #B",
                  "#B && #B || #B",
                  "!#B",
                  "#B == #B",
                  "#B < #B",
                  "#I < #I",
                  "#I >= #I",
                  "#I == #I",
                  "#D <= #D",
                  "#D > #I",
                  "#D == #D",
                  "#D != #D",
                  "#S == #S",
                  "#S < #S",
                  "#S != null",
                  "#T <= #T",
                  "#T - #T > duration('1s')",
                  "#S.startsWith(#S)",
                  "#S.endsWith(#S)",
                  "#S.contains(#S)",
                  "#S.matches('^a.')",
                  "#I in [0, 7]",
                  "#D in [0, 0.5]",
                  "#S in ['a', 'ñ']"));

  private final Random random = new Random(1);

  @Test
  void kernelsAgreeWithInterpreter() {
    List<List<Object>> rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(_ ->
                SCHEMA.fields().stream()
                    .map(field ->
                        field.optional() && random.nextInt(5) == 0
                            ? null
                            : chooseElement(VALUES.get(field.type())))
                    .toList())
            .toList();
    Batch batch = Batch.fromRows(SCHEMA, rows);
    List<String> mismatches = new ArrayList<>();
    for (int trial = 0; trial < Integer.getInteger("trialCount", 2000); trial++) {
      compareResults(
          generateExpression(chooseElement(List.of("B", "B", "I", "D", "S", "T")), 1 + trial % 3),
          batch,
          rows,
          mismatches);
    }
    assertThat(mismatches.stream().sorted(Comparator.comparingInt(String::length)).limit(25))
        .isEmpty();
  }

  private static void compareResults(
      String text, Batch batch, List<List<Object>> rows, List<String> mismatches) {
    CheckedExpression checked =
        ExpressionChecker.checkText(text, SCHEMA, null, ExpressionVersion.CURRENT);
    FieldType type = CelValues.findFieldType(checked.tree().getResultType());
    Expression expression = KernelCompiler.compileExpression(checked, type);
    Vector actual = expression.evaluateBatch(batch);
    InterpretedExpression oracle = new InterpretedExpression(checked, checked.tree().getExpr());
    Vector[] operands =
        oracle.getFieldIndexes().stream()
            .map(index -> new Vector(batch.columns().get(index), ROW_COUNT))
            .toArray(Vector[]::new);
    for (int row = 0; row < ROW_COUNT; row++) {
      Object expected = oracle.evaluateRow(operands, row);
      Object value =
          actual.getError(row) != null
              ? actual.getError(row)
              : CelValues.readValue(actual, row, type);
      boolean equal =
          expected instanceof InterpretedExpression.Failure
              ? actual.getError(row) != null
              : expected.equals(value);
      if (!equal
          || (actual.getError(row) == null && actual.isNull(row) && !expression.isNullable())) {
        mismatches.add(
            "%s: expected=%s, actual=%s, operands=%s%n"
                .formatted(
                    text,
                    expected,
                    value,
                    oracle.getFieldIndexes().stream().map(rows.get(row)::get).toList()));
        return;
      }
    }
  }

  private String generateExpression(String type, int depth) {
    return depth == 0
        ? chooseElement(LEAVES.get(type))
        : PLACEHOLDER
            .matcher(chooseElement(TEMPLATES.get(type)))
            .replaceAll(match ->
                "("
                    + generateExpression(
                        match.group(1), depth - 1 - (depth > 1 ? random.nextInt(2) : 0))
                    + ")");
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
