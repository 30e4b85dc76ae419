package dev.penstock.operator.expression;

import com.google.common.hash.Hashing;
import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelOverloadDecl;
import dev.cel.common.types.SimpleType;
import dev.cel.common.values.CelByteString;
import dev.cel.runtime.CelFunctionBinding;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * The CEL function {@code hash}: unsigned 32-bit MurmurHash3 with the seed 0. Graphs route by its
 * results, so they must be the same in every release.
 */
final class HashFunction {
  static final CelFunctionDecl DECLARATION =
      CelFunctionDecl.newFunctionDeclaration(
          "hash",
          CelOverloadDecl.newGlobalOverload("hash_string", SimpleType.INT, SimpleType.STRING),
          CelOverloadDecl.newGlobalOverload("hash_bytes", SimpleType.INT, SimpleType.BYTES),
          CelOverloadDecl.newGlobalOverload("hash_int64", SimpleType.INT, SimpleType.INT));
  static final List<CelFunctionBinding> BINDINGS =
      List.of(
          CelFunctionBinding.from("hash_string", String.class, HashFunction::hashText),
          CelFunctionBinding.from(
              "hash_bytes",
              CelByteString.class,
              bytes -> hashBytes(bytes.toByteArray(), 0, bytes.size())),
          CelFunctionBinding.from("hash_int64", Long.class, value -> hashText(value.toString())));

  private HashFunction() {}

  /** The kernel for strings and bytes. */
  static void hashValues(Vector result, Vector[] operands, int from, int to) {
    Vector text = operands[0];
    for (int row = from; row < to; row++) {
      result.setLong(row, hashBytes(text.data, text.getStart(row), text.getLength(row)));
    }
  }

  /** The kernel for ints, which have the hash of their decimal text. */
  static void hashLongs(Vector result, Vector[] operands, int from, int to) {
    for (int row = from; row < to; row++) {
      result.setLong(row, hashText(Long.toString(operands[0].getLong(row))));
    }
  }

  private static long hashText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return hashBytes(bytes, 0, bytes.length);
  }

  private static long hashBytes(byte[] data, int offset, int length) {
    return Integer.toUnsignedLong(
        Hashing.murmur3_32_fixed().hashBytes(data, offset, length).asInt());
  }
}
