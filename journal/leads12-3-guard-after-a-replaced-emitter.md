# leads12-3: a guard passed a total loss if a later change replaced the emitter

**Found.** A lead of an independent test of the operator's tools: a later edit may skip the live check. In the simulator, later edits upstream, downstream,
of the junction and of the emitter do not, nor do a rename or an inserted junction. But after a change that deleted the emitter and added one for the same sink, the guard passed.

**Cause.** The deleted emitter left the guard's scope, and the added one counted as a later node, so no emitter was compared.

**Fix.** In `GuardScope`, an added emitter with the `sink` of one that the same change deletes continues it, as after a rename.

**Cost.** None. A successor whose `sink` has other properties, or that a further change adds, is still ignored.

**Test.** `GuardTest.passesNoDropBehindStateAfterALaterEdit`, whose case `replacement` fails without it. `lateReplacement` is the expected failure.
