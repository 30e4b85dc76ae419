package dev.penstock.operator.expression;

import dev.cel.common.types.CelKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the kernel of a CEL function that fails if an operand is null or has failed. */
final class KernelTable {
  private static final Map<String, Kernel> KERNELS = new HashMap<>();

  static {
    register(
        NumericKernels::addLongs,
        "_+_",
        "INT INT",
        "TIMESTAMP DURATION",
        "DURATION TIMESTAMP",
        "DURATION DURATION");
    register(
        NumericKernels::subtractLongs,
        "_-_",
        "INT INT",
        "TIMESTAMP DURATION",
        "TIMESTAMP TIMESTAMP",
        "DURATION DURATION");
    register(NumericKernels::multiplyLongs, "_*_", "INT INT");
    register(NumericKernels.createLongDivision(false), "_/_", "INT INT");
    register(NumericKernels.createLongDivision(true), "_%_", "INT INT");
    register(NumericKernels.createLongNegation(false), "-_", "INT");
    register(NumericKernels.createLongNegation(true), "math.abs", "INT");
    register(NumericKernels::addDoubles, "_+_", "DOUBLE DOUBLE");
    register(NumericKernels::subtractDoubles, "_-_", "DOUBLE DOUBLE");
    register(NumericKernels::multiplyDoubles, "_*_", "DOUBLE DOUBLE");
    register(NumericKernels::divideDoubles, "_/_", "DOUBLE DOUBLE");
    register(NumericKernels.createDoubleFunction(value -> -value), "-_", "DOUBLE");
    register(NumericKernels.createDoubleFunction(Math::abs), "math.abs", "DOUBLE");
    register(NumericKernels.createDoubleFunction(Math::floor), "math.floor", "DOUBLE");
    register(NumericKernels.createDoubleFunction(Math::ceil), "math.ceil", "DOUBLE");
    register(NumericKernels.createDoubleFunction(Math::sqrt), "math.sqrt", "DOUBLE");
    register(NumericKernels::roundDoubles, "math.round", "DOUBLE");
    register(NumericKernels::convertToDouble, "double", "INT");
    register(NumericKernels::convertToLong, "int", "DOUBLE");
    register(NumericKernels.createTimeField(TimeUnit.SECONDS.toNanos(1), 0), "int", "TIMESTAMP");
    register(
        NumericKernels.createTimeField(TimeUnit.SECONDS.toNanos(1), 60), "getSeconds", "TIMESTAMP");
    register(
        NumericKernels.createTimeField(TimeUnit.MINUTES.toNanos(1), 60), "getMinutes", "TIMESTAMP");
    register(
        NumericKernels.createTimeField(TimeUnit.HOURS.toNanos(1), 24), "getHours", "TIMESTAMP");
    register(LogicKernels::negateBooleans, "!_", "BOOL");
    register(StringKernels::concatenateValues, "_+_", "STRING STRING", "BYTES BYTES");
    register(StringKernels.createAffixTest(false), "startsWith", "STRING STRING");
    register(StringKernels.createAffixTest(true), "endsWith", "STRING STRING");
    register(StringKernels::testContainment, "contains", "STRING STRING");
    register(StringKernels::countCodePoints, "size", "STRING");
    register(StringKernels.createCaseConversion('A'), "lowerAscii", "STRING");
    register(StringKernels.createCaseConversion('a'), "upperAscii", "STRING");
    register(StringKernels::formatLongs, "string", "INT");
    register(HashFunction::hashValues, "hash", "STRING", "BYTES");
    register(HashFunction::hashLongs, "hash", "INT");
    registerComparison("_<_", 1, 0, 0);
    registerComparison("_<=_", 1, 1, 0);
    registerComparison("_>_", 0, 0, 1);
    registerComparison("_>=_", 0, 1, 1);
  }

  private KernelTable() {}

  static @Nullable Kernel findKernel(String function, List<CelKind> operandKinds) {
    return KERNELS.get(
        function + " " + operandKinds.stream().map(CelKind::name).collect(Collectors.joining(" ")));
  }

  /** Returns the kernel of {@code ==}, which accepts nulls. */
  static Kernel createEquality(CelKind kind) {
    return LogicKernels.createNullableEquality(
        switch (kind) {
          case STRING, BYTES -> StringKernels::testEquality;
          case DOUBLE -> NumericKernels.createDoubleComparison(0, 1, 0);
          default -> NumericKernels.createLongComparison(0, 1, 0);
        });
  }

  private static void registerComparison(String function, int ifLess, int ifEqual, int ifGreater) {
    register(
        NumericKernels.createLongComparison(ifLess, ifEqual, ifGreater),
        function,
        "INT INT",
        "BOOL BOOL",
        "TIMESTAMP TIMESTAMP",
        "DURATION DURATION");
    register(
        NumericKernels.createDoubleComparison(ifLess, ifEqual, ifGreater),
        function,
        "DOUBLE DOUBLE");
    register(
        StringKernels.createComparison(ifLess, ifEqual, ifGreater),
        function,
        "STRING STRING",
        "BYTES BYTES");
  }

  private static void register(Kernel kernel, String function, String... signatures) {
    for (String signature : signatures) {
      KERNELS.put(function + " " + signature, kernel);
    }
  }
}
