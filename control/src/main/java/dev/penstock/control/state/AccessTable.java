package dev.penstock.control.state;

import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.Token;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The tokens and the audit records. */
public final class AccessTable {
  private static final int MAX_AUDIT_RECORD_COUNT = 100_000;

  private final UpdateRecorder recorder;
  private final LinkedHashMap<Long, AuditRecord> auditRecordsByCommandId = new LinkedHashMap<>();
  private Map<String, Token> tokensByHash = Map.of();

  AccessTable(UpdateRecorder recorder) {
    this.recorder = recorder;
  }

  /** Returns an immutable map. */
  public Map<String, Token> getTokensByHash() {
    return tokensByHash;
  }

  public boolean hasToken(String name) {
    return tokensByHash.values().stream().anyMatch(token -> token.name().equals(name));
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

  void revokeToken(String name) {
    tokensByHash.forEach((secretHash, token) -> {
      if (token.name().equals(name)) {
        setToken(secretHash, null);
      }
    });
  }

  /** Stores {@code token}, or removes {@code secretHash} for null. */
  void setToken(String secretHash, @Nullable Token token) {
    recorder.recordUpdate(() -> new TableUpdate.SetToken(secretHash, token));
    Map<String, Token> tokens = new TreeMap<>(tokensByHash);
    tokens.compute(secretHash, (_, _) -> token);
    restoreTokens(tokens);
  }

  void restoreTokens(Map<String, Token> tokens) {
    tokensByHash = Collections.unmodifiableMap(tokens);
  }
}
