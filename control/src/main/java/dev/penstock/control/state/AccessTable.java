package dev.penstock.control.state;

import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.Token;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tokens and the audit records. */
public final class AccessTable {
  private static final int MAX_AUDIT_RECORD_COUNT = 100_000;

  private final LinkedHashMap<Long, AuditRecord> auditRecordsByCommandId = new LinkedHashMap<>();
  private Map<String, Token> tokensByHash = Map.of();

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
    auditRecordsByCommandId.put(commandId, record);
    if (auditRecordsByCommandId.size() > MAX_AUDIT_RECORD_COUNT) {
      auditRecordsByCommandId.pollFirstEntry();
    }
  }

  void editTokens(Consumer<Map<String, Token>> edit) {
    Map<String, Token> tokens = new TreeMap<>(tokensByHash);
    edit.accept(tokens);
    tokensByHash = Collections.unmodifiableMap(tokens);
  }
}
