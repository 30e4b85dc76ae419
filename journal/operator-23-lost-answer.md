# operator-23: after a lost answer, a command committed twice or reported a false failure

An independent test dropped the first answer to each command. `backlog redirect`, `token create` and `token revoke` exited
with 1 although they had committed, and nobody had the new token's secret. Each HTTP attempt had its own command id.

The attempts now share an id. If the API's own checks refuse one, it first asks the leader whether that id has committed. A
token's secret is an HMAC of the request under the caller's credential, so a repetition returns it although only its hash is
stored. Whoever has both that credential and the request's random id can compute it.

Tests: `ConfirmedCommandTest.repeatsTheAnswersOfTokenCommands` and `redirectsOnlyWhatWasShownAndConfirmsARepetition`.

**Cost.** A token's secret can be computed from the caller's credential and the request's id.
