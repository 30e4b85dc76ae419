# order-1 to order-3: three more redirects were accepted out of order

An independent test of the fix for [history-1](history-1-redirect-behind-another-emitter.md) found them. Each delivered 6 to 10 before 1 to 5.

| Id | Cause | Fix |
| --- | --- | --- |
| order-1 | A regression from retiring each destination's segments separately. When the flow then ended, no cursor showed the emitter's own later records. | The emitter's own ended uses count too. |
| order-2 | An emitter that started while the backlog's segment was open counted only if it still existed and had the same input. | It also counts if it has left, or if either one reads upstream of the other. The newest 10,000 ended uses are always kept. |
| order-3 | A backlog that waited at a paused stateful junction had no records in the emitter's input log, and counted as empty. | Behind another node's log, no segment counts as empty. |

Two emitters behind different filters, which fed the sinks side by side, still count as having different keys. The cost is more refusals
where the control plane cannot tell.

The tests are `RedirectOrderTest.remembersItsOwnLaterSegmentAfterTheFlowHasEnded` and
`refusesAChangeAfterAnEmitterUpstreamHasStartedAtThatSink`, and `RepairTest.refusesToRedirectAnOvertakenBacklogThatWaitsUpstream`.
