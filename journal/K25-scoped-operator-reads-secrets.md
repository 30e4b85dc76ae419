# K25: a scoped operator could send any secret to any address

The connectors' manual stated this as a limit. A sink or source could refer to every secret of the cluster, whoever wrote it,
and so could the sink of a redirect.

A `SecretBinding` is a reference together with the properties that decide who receives it. A token with scopes may use only
the bindings that its pipelines have, or that it has removed itself, so that it can revert its own changes. The leader checks
this while planning, before any server contacts the external system. A replay uses the emitter's committed sink, so it adds
no binding.

Cost: a token without scopes must apply the first use of a secret, and each move of a node that has one.

Tests: `ScopedChangeTest`, and `RepairTest.refusesANewUseOfASecretToAScopedOperator`.
