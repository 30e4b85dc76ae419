package dev.penstock.engine.transfer;

import dev.penstock.core.data.Records;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.protocol.StateMessage;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import dev.penstock.slice.StateParent;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The import and the export of one junction log in one generation. It has both if the number of
 * logs changes again during a copy. Used only on the event loop.
 */
public final class StateHandover {
  private static final long ERROR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final StateExchange exchange;
  private final ServingLog log;
  private final RemainingInput remainingInput;
  private final Runnable wakeLanes;
  private @Nullable StateImport stateImport;
  private @Nullable KeyPrefetcher prefetcher;
  private @Nullable StateExport export;

  public StateHandover(
      StateExchange exchange, ServingLog log, RemainingInput remainingInput, Runnable wakeLanes) {
    this.exchange = exchange;
    this.log = log;
    this.remainingInput = remainingInput;
    this.wakeLanes = wakeLanes;
    exchange.setHandover(log.getLogId(), this);
    if (log.getWriter().getState().getStreams().isEmpty()) {
      exchange.reports.accept(new Report.SuccessorReady(log.getLogId()));
    }
  }

  public void setItem(SliceItem.Task item) {
    StateParent parent = item.stateParent();
    if (parent != null && stateImport == null) {
      stateImport = new StateImport(exchange, log, parent, this::wakeWaiters);
      prefetcher = new KeyPrefetcher(stateImport, wakeLanes);
    } else if (parent == null && stateImport != null) {
      stateImport.close();
      stateImport = null;
      prefetcher = null;
      wakeWaiters();
    }
    if (item.exportsState() && export == null) {
      export = new StateExport(exchange, log, remainingInput, this::findRunningImport);
    } else if (!item.exportsState()) {
      closeExport();
    }
    checkExport();
  }

  /** Returns whether the store must keep tables that none of the task's segments uses. */
  public boolean isExporting() {
    return export != null;
  }

  /**
   * Returns whether the store has the state that {@code input} needs. Otherwise it fetches that,
   * and wakes the lanes.
   *
   * @param entries those from which {@code input} derives; their successors are prefetched
   */
  public boolean prepareKeys(Program program, Records input, Supplier<List<FeedEntry>> entries) {
    return prefetcher == null || prefetcher.prepareKeys(program, input, entries);
  }

  /** Returns whether the control plane still keeps the logs from which this one copies. */
  public boolean hasParent() {
    return stateImport != null;
  }

  /** Returns whether the store has the entries that belong to no key. */
  public boolean hasSharedEntries() {
    return stateImport == null || stateImport.isOpen();
  }

  public boolean hasAllEntries() {
    return findRunningImport() == null;
  }

  /** Call it when a lane may have passed its last barrier. */
  public void checkExport() {
    if (export != null) {
      exchange.loop.execute(export::answerRequests);
    }
  }

  /** Returns why records wait or the copy has stopped, or null. */
  public @Nullable String getError() {
    StateImport running = findRunningImport();
    if (running == null) {
      return null;
    }
    return running.getWaitNanos() > ERROR_DELAY_NANOS
        ? "The junction waits for the state of its former instances, which must first finish their backlog"
        : running.findMemoryShortage();
  }

  public void close() {
    exchange.setHandover(log.getLogId(), null);
    if (stateImport != null) {
      stateImport.close();
    }
    closeExport();
  }

  void collectReports(List<Report> reports) {
    if (stateImport != null && stateImport.isDurable()) {
      reports.add(new Report.StateImported(log.getLogId()));
    }
  }

  void handleRequest(StateMessage.Request request, Consumer<StateMessage.Answer> reply) {
    if (export != null) {
      export.addRequest(request, reply);
    }
  }

  void handleAnswer(StateMessage.Answer answer) {
    if (stateImport != null) {
      stateImport.handleAnswer(answer);
    }
  }

  private @Nullable StateImport findRunningImport() {
    return stateImport == null || stateImport.isComplete() ? null : stateImport;
  }

  private void wakeWaiters() {
    wakeLanes.run();
    checkExport();
  }

  private void closeExport() {
    if (export != null) {
      export.close();
      export = null;
    }
  }
}
