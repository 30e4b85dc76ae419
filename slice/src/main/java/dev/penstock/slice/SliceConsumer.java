package dev.penstock.slice;

import java.util.List;

/** The data plane as the control plane's agent on a server sees it. Used only on the event loop. */
public interface SliceConsumer {
  /**
   * Applies one atomic update. The first call carries a complete slice that was computed after this
   * incarnation's registration committed; no call goes back to an older committed state.
   */
  void applySlice(List<SliceItem> upserts, List<SliceItem> removals);

  /** Passes the cluster's feature level before the first slice, and again when it rises. */
  default void setFeatureLevel(int level) {}

  /** Returns every report that still matters, for a new leader or after a lost session. */
  List<Report> collectReports();
}
