# operator-35: dead letters could not be replayed once a field had left their node's input

An independent test removed an unused field together with the fix, and the replay refused every letter for its unknown field.

The replay now omits such fields. Omitting them always would silently drop the value of an optional field that was renamed
upstream, so a letter still fails if it has a value in a removed field and lacks a current one.

Test: `RepairTest.replaysDeadLettersWithARemovedFieldButNotWithARenamedOne`.

**Cost.** None is known, and none was measured.
