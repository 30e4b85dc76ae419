# state-16: a new field at an ingestor made an unedited junction fail on null

An independent test of upgrades found this regression from [leads-16](leads-16-trunc-and-null-membership.md). After `finalize-upgrade`,
an unrelated optional field turned the records whose `status` was null into dead letters of `status in [...]`, and a rollback did not help.

The planner gave the current expression version to every junction whose input schema changed. Now only a change of the junction's own
logic does.

That edit still made `in` fail on null, and its rollback did not undo that. Such a junction now gets `ExpressionVersion.UPGRADED` at every edit, which
has all corrections but that one.

Cost: a junction from 0.2.0 keeps that release's expression bugs until it is edited itself. Its `in` stays false on null until it is deleted, and [a rollback](state-34-restored-junction-changes-semantics.md) restores that.

Test: `ExpressionVersionTest`.
