package dev.penstock.operator.expression;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.cel.common.types.CelTypes;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Compiles CEL, and caches the results. Thread-safe. Its methods throw {@link
 * InvalidExpressionException}.
 */
public final class ExpressionCompiler {
  private static final int MAX_CACHED_BYTES = 48 << 20;
  private static final int ENTRY_BYTES = 2048;
  private static final int BYTES_PER_CHARACTER = 32;

  private record CacheKey(
      String text, Schema scope, @Nullable FieldType expectedType, int version) {}

  private final Cache<CacheKey, Expression> cache =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher((CacheKey key, Expression expression) ->
              ENTRY_BYTES
                  + BYTES_PER_CHARACTER * key.text().length()
                  + (int) expression.getSizeBytes())
          .build();

  /**
   * Compiles {@code text} over the fields of {@code scope}; a null type accepts any field type.
   * {@code version} is an {@link ExpressionVersion}.
   */
  public Expression compileExpression(
      String text, Schema scope, @Nullable FieldType expectedType, int version) {
    CacheKey key = new CacheKey(text, scope, expectedType, version);
    Expression expression = cache.getIfPresent(key);
    if (expression == null) {
      CheckedExpression checked = ExpressionChecker.checkText(text, scope, expectedType, version);
      FieldType type = CelValues.findFieldType(checked.tree().getResultType());
      if (type == null || (expectedType != null && type != expectedType)) {
        throw new InvalidExpressionException(
            "the result has type %s, expected %s"
                .formatted(
                    CelTypes.format(checked.tree().getResultType()),
                    expectedType == null
                        ? "string, bool, int, double, timestamp or bytes"
                        : expectedType.getName()));
      }
      expression = KernelCompiler.compileExpression(checked, type);
      cache.put(key, expression);
    }
    return expression;
  }

  public ListExpression compileList(String text, Schema scope, int version) {
    return new ListExpression(ExpressionChecker.checkText(text, scope, null, version));
  }
}
