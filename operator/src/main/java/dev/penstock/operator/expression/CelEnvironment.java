package dev.penstock.operator.expression;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.cel.checker.CelChecker;
import dev.cel.checker.CelCheckerBuilder;
import dev.cel.checker.CelStandardDeclarations;
import dev.cel.checker.CelStandardDeclarations.StandardFunction.Overload.Comparison;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelOptions;
import dev.cel.common.CelValidationException;
import dev.cel.common.CelValidationResult;
import dev.cel.common.CelVarDecl;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.CelType;
import dev.cel.compiler.CelCompiler;
import dev.cel.compiler.CelCompilerFactory;
import dev.cel.extensions.CelExtensions;
import dev.cel.extensions.CelMathExtensions;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.CelRuntimeFactory;
import dev.penstock.operator.WorkMeter;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The parser, checker and runtime of cel-java, with this product's extensions and limits. */
final class CelEnvironment {
  static final int MAX_VALUE_BYTES = 1 << 20;
  static final int MAX_LIST_SIZE = 10_000;
  static final String VALUE_TOO_LARGE = "a computed value exceeds the limit of 1 MiB";

  private static final CelOptions OPTIONS =
      CelOptions.current()
          .enablePrattParser(true)
          .enableReservedIds(false)
          .enableTimestampEpoch(true)
          .enableHeterogeneousNumericComparisons(false)
          .evaluateCanonicalTypesToNativeValues(true)
          .maxExpressionCodePointSize(4096)
          .maxParseRecursionDepth(100)
          .comprehensionMaxIterations(MAX_LIST_SIZE)
          .build();

  private static final CelCompiler COMPILER =
      CelCompilerFactory.standardCelCompilerBuilder()
          .setOptions(OPTIONS)
          .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
          .addLibraries(CelExtensions.strings(), CelExtensions.math())
          .addFunctionDeclarations(HashFunction.DECLARATION)
          .addFunctionDeclarations(InternalFunctions.DECLARATIONS)
          .build();

  private static final CelRuntime RUNTIME =
      CelRuntimeFactory.standardCelRuntimeBuilder()
          .setOptions(OPTIONS)
          .setStandardEnvironmentEnabled(false)
          .setStandardFunctions(CelConformance.selectStandardFunctions())
          .addFunctionBindings(CelConformance.createBindings(OPTIONS))
          .addFunctionBindings(HashFunction.BINDINGS)
          .addFunctionBindings(InternalFunctions.BINDINGS)
          .addFunctionBindings(BoundedStringFunctions.createBindings())
          .addLibraries(
              CelExtensions.math(
                  EnumSet.complementOf(
                      EnumSet.of(CelMathExtensions.Function.MIN, CelMathExtensions.Function.MAX))))
          .build();

  private static final int CHECK_COST = 50_000;
  private static final int CHECK_COST_PER_NODE = 5000;
  private static final int MAX_CHECKER_COUNT = 256;
  private static final LoadingCache<CheckerKey, CelChecker> CHECKERS =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CHECKER_COUNT)
          .build(CacheLoader.from(CelEnvironment::createChecker));

  private record CheckerKey(Set<String> functionNames, Map<String, CelType> variables) {}

  private CelEnvironment() {}

  static CelAbstractSyntaxTree parseText(String text) {
    return getTree(COMPILER.parse(text));
  }

  /** Type-checks {@code tree}, whose free identifiers are {@code variables}. */
  static CelValidationResult checkTree(CelAbstractSyntaxTree tree, Map<String, CelType> variables) {
    List<CelNavigableExpr> nodes = CelNavigableExpr.fromExpr(tree.getExpr()).allNodes().toList();
    WorkMeter.chargeCost(CHECK_COST + (long) CHECK_COST_PER_NODE * nodes.size());
    Set<String> functionNames =
        nodes.stream()
            .map(node -> node.expr().callOrDefault().function())
            .collect(Collectors.toSet());
    return CHECKERS.getUnchecked(new CheckerKey(functionNames, variables)).check(tree);
  }

  /** A checker registers all its functions again for each check, so it gets only those in use. */
  private static CelChecker createChecker(CheckerKey key) {
    CelStandardDeclarations functions =
        CelStandardDeclarations.newBuilder()
            .filterFunctions((function, overload) ->
                key.functionNames().contains(function.functionName())
                    && !(overload instanceof Comparison comparison
                        && comparison.isHeterogeneousComparison()))
            .build();
    CelCheckerBuilder builder =
        COMPILER
            .toCheckerBuilder()
            .setStandardEnvironmentEnabled(false)
            .setStandardDeclarations(functions);
    key.variables()
        .forEach(
            (name, type) -> builder.addVarDeclarations(CelVarDecl.newVarDeclaration(name, type)));
    return builder.build();
  }

  static CelAbstractSyntaxTree getTree(CelValidationResult result) {
    try {
      return result.getAst();
    } catch (CelValidationException e) {
      throw new InvalidExpressionException(
          result.getErrors().stream()
              .limit(5)
              .map(issue ->
                  issue.getMessage().replace(" (in container '')", "")
                      + (issue.getSourceLocation().getColumn() < 0
                          ? ""
                          : " at column " + (issue.getSourceLocation().getColumn() + 1)))
              .collect(Collectors.joining("; ")));
    }
  }

  static CelRuntime.Program createProgram(CelAbstractSyntaxTree tree) {
    try {
      return RUNTIME.createProgram(tree);
    } catch (CelEvaluationException e) {
      throw new InvalidExpressionException(e.getMessage());
    }
  }
}
