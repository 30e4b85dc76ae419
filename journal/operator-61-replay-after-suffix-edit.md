# operator-61: a replay used the id suffixes of the current revision

An independent test of the repairs found two cases.

An emitter that had a suffix at a shared sink left it, and returned once it was alone there. Its replay then used the plain ids,
which were those of the other emitter's outputs. From feature level 2, a change now notes where an emitter's suffix starts and ends
at a destination, in the ranges of operator-50. For a suffix from before level 2, the range starts at the flow's last change.

An edit that adds or removes a merge changes the suffixes of its inputs. A reprocess now takes each input's suffix from the segment's
earlier version. Retired versions are not stored, so a replay reads the earlier graph and finds again where copies overlapped. An input
that is new gets a longer suffix, because a plain input beside it can carry the usual one from a merge upstream. An emitter that has
returned to a sink uses the suffix that it had there, or none.

Two plain inputs that have come to overlap cannot both keep one id, so both get their current suffixes.

Cost: each step of a replay searches the history of its nodes.

Tests: the `replaysWith...` tests of `ConfirmedCommandTest`, and the `reprocessesWith...` tests of `OutputIdTest`.
