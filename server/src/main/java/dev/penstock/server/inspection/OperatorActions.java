package dev.penstock.server.inspection;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.ControlClient;
import java.util.List;
import java.util.regex.Pattern;

/** The part of the audit log that every reader may see: repairs, and commands on servers. */
public final class OperatorActions {
  public static final int SEARCHED_RECORD_COUNT = 2000;

  /** An audit record has only a text. This allowlist keeps tokens and future commands private. */
  private static final Pattern PUBLIC_ACTION =
      Pattern.compile(
          "(pause|resume|redirect|reprocess|discard|replay|cancel|purge|drain|stop draining|declare"
              + "|decommission|move|rebalance|force|abandon|finalize)\\b");

  private OperatorActions() {}

  /** Returns those among the newest audit records, newest first. Blocks. */
  public static List<AuditRecord> listActions(ControlClient control) {
    return awaitResult(control.getAuditRecords(SEARCHED_RECORD_COUNT)).stream()
        .filter(record -> !record.refused() && PUBLIC_ACTION.matcher(record.action()).lookingAt())
        .toList();
  }
}
