package dev.penstock.operator.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import dev.cel.extensions.CelStringRuntimeLibrary;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelFunctionBinding;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.WorkMeter;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundedEvaluationTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("text", FieldType.STRING, false), new Field("other", FieldType.STRING, false));
  private static final String NESTED_REPETITIONS = "^(([a-z0-9]{1,255},){1,255};){1,255}$";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "text.matches('[a-z0-9]{1,1000}=')",
        "text.matches(other)",
        "text.matches(other) || true",
        "[1, 2].exists(i, text.matches('[a-z0-9]{1,1000}=') || i == 2)",
        "text.substring(0, 90).split('').all(a, text.substring(0, 90).split('').all(b, a == b))",
      })
  void stopsInsideOneRecord(String text) {
    Expression expression = compileText(text);
    Batch batch = createBatch("a".repeat(1_000_000), "[a-z0-9]{1,1000}=");
    WorkMeter meter = new WorkMeter(cost -> cost > 20_000_000);
    assertThatThrownBy(() -> meter.runMetered(() -> expression.evaluateBatch(batch)))
        .isInstanceOf(WorkMeter.StoppedException.class);
    assertThat(meter.getCost()).isLessThan(30_000_000);
  }

  @Test
  void findsMatchAtTheEndOfALongText() {
    assertThat(evaluateText("text.matches('😀[0-9]{2}$')", "a".repeat(100_000) + "😀42", ""))
        .isEqualTo("1");
  }

  @Test
  void refusesPatternBeforeExpandingIt() {
    assertThatThrownBy(() -> compileText("text.matches('" + NESTED_REPETITIONS + "')"))
        .isInstanceOf(InvalidExpressionException.class)
        .hasMessageContaining("maxInstructionCount");
    assertThat(evaluateText("text.matches(other)", "a", NESTED_REPETITIONS))
        .contains("maxInstructionCount");
    assertThat(evaluateText("text.matches(other)", "a", "(".repeat(50_000)))
        .contains("maxNestingDepth");
    assertThat(evaluateText("text.matches('^([a-z0-9]{1,255},){1,255}$')", "a,b,", ""))
        .isEqualTo("1");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void ignoresCaseForEveryCharacter() throws ReflectiveOperationException {
    String range = "(?i)[\\x{100}-\\x{10ffff}]";
    assertThat(evaluateText("text.matches(r'" + range + "')", "Ж", "")).isEqualTo("1");
    assertThat(evaluateText("text.matches(other)", "1", range)).isEqualTo("0");
    assertThat(evaluateText("text.matches(other)", "\u1C80в", "(?i)\u1C80В")).isEqualTo("1");
    assertThat(evaluateText("text.matches(other)", "\u1C80", "(?i)ж")).isEqualTo("0");
    Method fold = CaseOrbits.findFoldMethod();
    List<Integer> openOrbits = new ArrayList<>();
    for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
      if (!CaseOrbits.hasClosedOrbit(fold, codePoint)) {
        openOrbits.add(codePoint);
      }
    }
    assertThat(openOrbits).isEmpty();
  }

  @Test
  void refusesManyLargePatterns() {
    String text = "text.matches('([a-z]{1,255},){1,255}') || ".repeat(20) + "false";
    assertThatThrownBy(() -> compileText(text)).hasMessageContaining("maxBytes");
  }

  @Test
  void estimatesPatternSizeFromAbove() {
    List<String> tokens =
        List.of(
            "a",
            "(",
            "(?:",
            ")",
            ")",
            "|",
            "*",
            "?",
            "{9}",
            "{2,12}",
            "{7,}",
            "[)(]",
            "[]{9}]",
            "[[:alpha:])]",
            "\\(",
            "\\Q(\\E",
            "\\Q\\E",
            "\\p{Greek}",
            "\\x{41}",
            "(?i)",
            "{");
    Random random = new Random(1);
    int validCount = 0;
    for (int i = 0; i < 100_000; i++) {
      String pattern =
          random
              .ints(1 + i % 9, 0, tokens.size())
              .mapToObj(tokens::get)
              .collect(Collectors.joining());
      int instructionCount;
      try {
        instructionCount = Pattern.compile(pattern).programSize();
      } catch (com.google.re2j.PatternSyntaxException _) {
        continue;
      }
      validCount++;
      assertThat(3 + 2 * PatternSize.checkInstructionCount(pattern))
          .as(pattern)
          .isGreaterThanOrEqualTo(instructionCount);
    }
    assertThat(validCount).isGreaterThan(10_000);
  }

  @Test
  void searchesForLongSubstringsLikeTheLibrary() {
    Map<String, CelFunctionBinding> replacements =
        BoundedStringFunctions.createBindings().stream()
            .collect(Collectors.toMap(CelFunctionBinding::getOverloadId, binding -> binding));
    Random random = new Random(2);
    for (CelFunctionBinding library : CelStringRuntimeLibrary.strings().newFunctionBindings()) {
      if (!library.getOverloadId().matches("string_.*(index_of|split).*")) {
        continue;
      }
      for (int i = 0; i < 3000; i++) {
        Object[] arguments =
            Arrays.copyOf(
                new Object[] {
                  createText(random, random.nextInt(80)),
                  createText(random, 15 + random.nextInt(6)),
                  random.nextBoolean() ? random.nextLong(-2, 5) : random.nextLong(80)
                },
                library.getArgTypes().size());
        assertThat(applyBinding(replacements.get(library.getOverloadId()), arguments))
            .as("%s%s", library.getOverloadId(), Arrays.toString(arguments))
            .isEqualTo(applyBinding(library, arguments));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "!text.contains(other)",
        "[1].all(i, !text.contains(other))",
        "text.indexOf(other) < 0 && text.lastIndexOf(other) < 0",
        "size(text.split(other)) == 1 && text.replace(other, '') == text",
      })
  void searchesTheWorstCaseOfASimpleSearch(String text) {
    assertThat(evaluateText(text, "a".repeat(1_000_000), "a".repeat(500_000) + "b")).isEqualTo("1");
  }

  @Test
  void failsValuesThatSharingMakesExponential() {
    assertThat(
            evaluateText("text.split('').join(other) == ''", "a".repeat(9000), "b".repeat(1 << 20)))
        .contains("1 MiB");
    String nested = "[[text]]" + ".map(a, [a, a])".repeat(40);
    assertThat(evaluateText(nested + " == " + nested, "a".repeat(1000), "")).contains("64 MiB");
  }

  private static String createText(Random random, int length) {
    return IntStream.range(0, length)
        .mapToObj(_ -> random.nextInt(20) > 0 ? "a" : "😀")
        .collect(Collectors.joining());
  }

  private static Object applyBinding(CelFunctionBinding binding, Object[] arguments) {
    try {
      return binding.getDefinition().apply(arguments);
    } catch (CelEvaluationException | IllegalArgumentException e) {
      return e.getMessage();
    }
  }

  private static Expression compileText(String text) {
    return new ExpressionCompiler()
        .compileExpression(text, SCHEMA, FieldType.BOOL, ExpressionVersion.CURRENT);
  }

  private static Batch createBatch(String text, String other) {
    return Batch.fromRows(SCHEMA, List.of(List.of(text, other)));
  }

  private static String evaluateText(String expression, String text, String other) {
    Vector result = compileText(expression).evaluateBatch(createBatch(text, other));
    return result.hasErrors() ? result.getError(0) : Long.toString(result.getLong(0));
  }
}
