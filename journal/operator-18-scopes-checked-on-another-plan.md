# operator-18: a scoped operator could discard another pipeline's state

An independent test of the operator's commands sent a change with `resetState` and a `baseRevision` that a concurrent edit was
about to create. Within three tries it committed, and reset a junction outside the token's scopes.

The API checked the scopes on a dry run, skipped the check when that run was refused, and then submitted the change, which was
planned again. A review of the same code showed that `keepWindows` had no check at all.

The request now carries the scopes, and the leader applies `ScopeCheck` to every plan, including the one that commits. At
feature level 1 its refusal has status 400, because 0.2.0 cannot decode the new code. The API's check stays for a leader that
still runs 0.2.0.

Test: `ScopedChangeTest`.

**Cost.** The request carries the scopes, and the leader checks each plan.
