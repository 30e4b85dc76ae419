package dev.penstock.control.state;

import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.Token;
import dev.penstock.control.api.TrustPolicy;
import dev.penstock.control.protocol.TokenEdit;
import dev.penstock.control.protocol.TokenSet;
import dev.penstock.control.protocol.TokenUpdate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tokens, the trusted certificates and the audit records. */
public final class AccessTable {
  private static final int MAX_AUDIT_RECORD_COUNT = 100_000;

  private static final int MAX_RECENT_EDIT_COUNT = 1024;

  /** The edits of one command, and the digest of the tokens before them. */
  private record EditBatch(long baseDigest, List<TokenEdit> edits) {}

  private final UpdateRecorder recorder;
  private final LinkedHashMap<Long, AuditRecord> auditRecordsByCommandId = new LinkedHashMap<>();
  private TokenSet tokens = TokenSet.EMPTY;

  /** In no snapshot, since a server whose tokens precede them gets all tokens. */
  private final ArrayDeque<EditBatch> recentBatches = new ArrayDeque<>();

  private int recentEditCount;
  private TrustPolicy trust = TrustPolicy.EMPTY;

  AccessTable(UpdateRecorder recorder) {
    this.recorder = recorder;
  }

  public TokenSet getTokens() {
    return tokens;
  }

  public TrustPolicy getTrust() {
    return trust;
  }

  /** Returns the update for a server whose tokens have {@code knownDigest}. */
  public TokenUpdate createTokenUpdate(long knownDigest) {
    List<TokenEdit> newestFirst = new ArrayList<>();
    long digest = tokens.digest();
    for (Iterator<EditBatch> batches = recentBatches.descendingIterator();
        digest != knownDigest && batches.hasNext(); ) {
      EditBatch batch = batches.next();
      newestFirst.addAll(batch.edits.reversed());
      digest = batch.baseDigest;
    }
    return digest == knownDigest
        ? new TokenUpdate(null, List.copyOf(newestFirst.reversed()), tokens.digest())
        : TokenUpdate.createReplacement(tokens);
  }

  public boolean hasCommand(long commandId) {
    return auditRecordsByCommandId.containsKey(commandId);
  }

  /** Returns why the command was refused, or null if no refusal is recorded. */
  public @Nullable String findRefusal(long commandId) {
    AuditRecord record = auditRecordsByCommandId.get(commandId);
    return record != null && record.refused() ? record.action() : null;
  }

  /** Returns the newest {@code limit} records, newest first. */
  public List<AuditRecord> getAuditRecords(int limit) {
    return auditRecordsByCommandId.sequencedValues().reversed().stream()
        .filter(record -> !record.refused())
        .limit(limit)
        .toList();
  }

  Map<Long, AuditRecord> copyAuditRecords() {
    return new LinkedHashMap<>(auditRecordsByCommandId);
  }

  void addAuditRecord(long commandId, AuditRecord record) {
    recorder.recordUpdate(() -> new TableUpdate.AddAuditRecord(commandId, record));
    auditRecordsByCommandId.put(commandId, record);
    if (auditRecordsByCommandId.size() > MAX_AUDIT_RECORD_COUNT) {
      auditRecordsByCommandId.pollFirstEntry();
    }
  }

  void editTokens(List<TokenEdit> edits) {
    recorder.recordUpdate(() -> new TableUpdate.EditTokens(edits));
    recentBatches.add(new EditBatch(tokens.digest(), edits));
    recentEditCount += edits.size();
    while (recentEditCount > MAX_RECENT_EDIT_COUNT) {
      recentEditCount -= recentBatches.remove().edits.size();
    }
    tokens = tokens.applyEdits(edits);
  }

  void extendTrust(TrustPolicy addition) {
    recorder.recordUpdate(() -> new TableUpdate.AddTrust(addition));
    trust = trust.merge(addition);
  }

  /**
   * Takes the trust policy of {@code own}, its tokens instead of those with their names, and its
   * audit records, whose command ids keep a late repetition from undoing a revocation.
   */
  void adoptCredentials(AccessTable own) {
    own.auditRecordsByCommandId.forEach(this::addAuditRecord);
    List<String> names = new ArrayList<>(List.of(Token.BOOTSTRAP.name()));
    own.tokens.listTokens().forEach(token -> names.add(token.name()));
    List<TokenEdit> edits = new ArrayList<>();
    tokens.findByNames(names).keySet().forEach(hash -> edits.add(new TokenEdit(hash, null)));
    own.tokens.findByNames(names).forEach((hash, token) -> edits.add(new TokenEdit(hash, token)));
    tokens = tokens.applyEdits(edits);
    trust = own.trust;
  }

  void restoreTokens(TokenSet restored) {
    tokens = restored;
  }
}
