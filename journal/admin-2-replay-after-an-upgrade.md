# admin-2: a replay after an upgrade gave windows second ids

An independent test of upgrades replayed windows that 0.3.0 had delivered. All 45 got new ids, with `exact: true`.

Cause: The replay assumed that every revision had the current release's ids and stored splits.

Fix: A change of an earlier release has no list of repairs, so it is unknown history, which `HistoryCheck` ([the rule](repair-exactness-rule.md)) refuses like an expired change.

Test: `ReplayHistoryTest.refusesAStateThatIsOlderThanTheHistory` covers the rule, and `StoredFormatTest.continuesTheStreamsOfFeatureLevel3` an upgrade.

Cost: State from before 0.5.0 has no exact replay until it is reset or split, or needs no record that old.

Generator: No random run has an upgrade.
