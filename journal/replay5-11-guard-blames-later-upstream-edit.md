# replay5-11: a guard reverted a correct filter for a later edit upstream

An independent test of guards added the filter `wh < 1000`, and a later change upstream multiplied `wh` by 1,000. The guard reverted the filter.

**Cause.** `FlowComparison` treated only junctions downstream of the change as later edits.

**Fix.** One rule, stated in `ChangeWatcher`: a difference is evidence only if no later change has altered the records or logic of a node between the ingestor and that difference.
It holds for nodes of every kind. `GuardScope` omits edits that change no record, such as a description or a sink.

**Tests.** `GuardTest.keepsAFilterWhoseLossALaterEditUpstreamCauses`, and the new random run `guards` (`GuardRun`).

**Cost.** After any edit of the steps or inputs upstream, a harmful change ends as `failed` instead of being reverted.
