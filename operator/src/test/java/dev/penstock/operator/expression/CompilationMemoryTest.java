package dev.penstock.operator.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.WorkMeter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class CompilationMemoryTest {
  private static final String LARGE_PATTERN = "text.matches('[a-z]{1,400}')";

  @Test
  void compilesALargePatternOnlyWhileItsMemoryIsFree() {
    try (CompilationMemory other = new CompilationMemory()) {
      other.reserveBytes(Long.MAX_VALUE);

      assertThatThrownBy(() -> compileWithoutBlocking(LARGE_PATTERN))
          .isInstanceOf(WorkMeter.StoppedException.class);
      assertThat(compileWithoutBlocking("text.matches('[a-z]+')").getSizeBytes()).isPositive();
    }
    assertThat(compileWithoutBlocking(LARGE_PATTERN).getSizeBytes())
        .isGreaterThan(RegisterCache.MAX_UNCACHED_BYTES);
  }

  private static Expression compileWithoutBlocking(String text) {
    Schema schema = Schema.of(new Field("text", FieldType.STRING, false));
    return new WorkMeter(_ -> false)
        .runMetered(() ->
            new ExpressionCompiler()
                .compileExpression(text, schema, FieldType.BOOL, ExpressionVersion.CURRENT));
  }
}
