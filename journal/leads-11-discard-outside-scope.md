# leads-11: a scoped operator's `discard --all` discarded another pipeline's junction

An independent test removed a paused junction whose consumer was in another pipeline. That pipeline's operator discarded the
consumer with `--all`, and the junction's dead letters were never written. The command did not know the token's scopes.

It now carries them, and leaves the nodes outside them alone. This needs feature level 2, because a control server of 0.2.0
would ignore the scopes and reach another state.

Test: `RemovedJunctionTest.keepsItsBacklogIfItIsOutsideTheScopesOfTheDiscard`.

**Cost.** The command stores the scopes, from feature level 2.
