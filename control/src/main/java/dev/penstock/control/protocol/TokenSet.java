package dev.penstock.control.protocol;

import dev.penstock.control.api.Token;
import dev.penstock.protocol.RecordCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable hash table of tokens that stays encoded in memory. Loading, storing and sending it
 * copies bytes, an edit copies one bucket, and a token is decoded only when it is looked up.
 *
 * @param buckets none, or {@link #BUCKET_COUNT}. Each is a sequence of entries: the SHA-256 of the
 *     secret, the hash code of the name, the length of the encoded token, and that token
 * @param digest a sum over the entries, so it does not depend on the order of the edits
 * @param adminSecretCount the number of entries with the name of {@link Token#BOOTSTRAP}
 */
public record TokenSet(List<byte[]> buckets, long digest, int count, int adminSecretCount) {
  public static final TokenSet EMPTY = new TokenSet(List.of(), 0, 0, 0);

  private static final int BUCKET_COUNT = 1024;
  private static final int HASH_BYTES = 32;
  private static final int LENGTH_OFFSET = HASH_BYTES + Integer.BYTES;
  private static final int HEADER_BYTES = LENGTH_OFFSET + Integer.BYTES;
  private static final RecordCodec<Token> CODEC = RecordCodec.of(Token.class);

  /** A cursor over the entries of one bucket. It starts before the first. */
  private static final class EntryCursor {
    private final byte[] bytes;
    private final ByteBuffer buffer;
    private int start;
    private int end;

    EntryCursor(byte[] bytes) {
      this.bytes = bytes;
      buffer = ByteBuffer.wrap(bytes);
    }

    boolean advance() {
      start = end;
      if (start == bytes.length) {
        return false;
      }
      end = start + HEADER_BYTES + buffer.getInt(start + LENGTH_OFFSET);
      return true;
    }

    /** Moves to the entry with {@code hash}, or else to an empty range at the end. */
    boolean seekHash(byte[] hash) {
      while (advance()) {
        if (Arrays.equals(bytes, start, start + HASH_BYTES, hash, 0, HASH_BYTES)) {
          return true;
        }
      }
      return false;
    }

    int getNameHash() {
      return buffer.getInt(start + HASH_BYTES);
    }

    String formatHash() {
      return HexFormat.of().formatHex(bytes, start, start + HASH_BYTES);
    }

    Token decodeToken() {
      return CODEC.decode(Arrays.copyOfRange(bytes, start + HEADER_BYTES, end));
    }

    /** Returns a copy of the bucket with {@code entry} instead of the current one. */
    byte[] replaceEntry(byte[] entry) {
      return ByteBuffer.allocate(bytes.length - (end - start) + entry.length)
          .put(bytes, 0, start)
          .put(entry)
          .put(bytes, end, bytes.length - end)
          .array();
    }
  }

  public static TokenSet fromMap(Map<String, Token> tokensByHash) {
    return EMPTY.applyEdits(
        tokensByHash.entrySet().stream()
            .map(entry -> new TokenEdit(entry.getKey(), entry.getValue()))
            .toList());
  }

  /** Returns the bytes that {@code token} adds to {@link #computeSizeBytes}. */
  public static int computeEntryBytes(Token token) {
    return HEADER_BYTES + CODEC.encode(token).length;
  }

  public long computeSizeBytes() {
    return buckets.stream().mapToLong(bucket -> bucket.length).sum();
  }

  public @Nullable Token findToken(String secretHash) {
    if (count == 0) {
      return null;
    }
    byte[] hash = HexFormat.of().parseHex(secretHash);
    EntryCursor cursor = new EntryCursor(buckets.get(selectBucket(hash)));
    return cursor.seekHash(hash) ? cursor.decodeToken() : null;
  }

  /** Returns the tokens that have one of {@code names}, by the hash of their secret. */
  public Map<String, Token> findByNames(Collection<String> names) {
    Set<String> nameSet = new HashSet<>(names);
    int[] nameHashes = nameSet.stream().mapToInt(String::hashCode).sorted().toArray();
    Map<String, Token> tokens = selectTokens(hash -> Arrays.binarySearch(nameHashes, hash) >= 0);
    tokens.values().removeIf(token -> !nameSet.contains(token.name()));
    return tokens;
  }

  public Collection<Token> listTokens() {
    return selectTokens(_ -> true).values();
  }

  public TokenSet applyEdits(List<TokenEdit> edits) {
    if (edits.isEmpty()) {
      return this;
    }
    List<byte[]> edited =
        new ArrayList<>(
            buckets.isEmpty() ? Collections.nCopies(BUCKET_COUNT, new byte[0]) : buckets);
    long newDigest = digest;
    int newCount = count;
    int newAdminCount = adminSecretCount;
    for (TokenEdit edit : edits) {
      byte[] hash = HexFormat.of().parseHex(edit.secretHash());
      int index = selectBucket(hash);
      EntryCursor cursor = new EntryCursor(edited.get(index));
      Token removed = cursor.seekHash(hash) ? cursor.decodeToken() : null;
      Token added = edit.token();
      edited.set(
          index, cursor.replaceEntry(added == null ? new byte[0] : encodeEntry(hash, added)));
      newDigest += computeDigest(hash, added) - computeDigest(hash, removed);
      newCount += (added == null ? 0 : 1) - (removed == null ? 0 : 1);
      newAdminCount += countAdminSecrets(added) - countAdminSecrets(removed);
    }
    return new TokenSet(Collections.unmodifiableList(edited), newDigest, newCount, newAdminCount);
  }

  private Map<String, Token> selectTokens(IntPredicate acceptsNameHash) {
    Map<String, Token> tokens = new LinkedHashMap<>();
    for (byte[] bucket : buckets) {
      for (EntryCursor cursor = new EntryCursor(bucket); cursor.advance(); ) {
        if (acceptsNameHash.test(cursor.getNameHash())) {
          tokens.put(cursor.formatHash(), cursor.decodeToken());
        }
      }
    }
    return tokens;
  }

  private static int selectBucket(byte[] hash) {
    return Math.floorMod(ByteBuffer.wrap(hash).getInt(), BUCKET_COUNT);
  }

  private static byte[] encodeEntry(byte[] hash, Token token) {
    byte[] encoded = CODEC.encode(token);
    return ByteBuffer.allocate(HEADER_BYTES + encoded.length)
        .put(hash)
        .putInt(token.name().hashCode())
        .putInt(encoded.length)
        .put(encoded)
        .array();
  }

  /** Covers no field that a later release adds, since servers of both must agree on it. */
  private static long computeDigest(byte[] hash, @Nullable Token token) {
    return token == null ? 0 : ByteBuffer.wrap(hash).getLong() ^ token.name().hashCode();
  }

  private static int countAdminSecrets(@Nullable Token token) {
    return token != null && token.name().equals(Token.BOOTSTRAP.name()) ? 1 : 0;
  }
}
