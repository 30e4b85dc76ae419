# operator-37: a pin to a decommissioned server blocked `rollback`

An independent test of the operator's tools found that no revision with such a pin could be restored. The leader refused every
new pin to an unknown server, to catch typing errors.

It now accepts a definition that the node has had in a retained revision. A pin is a preference, so the node runs elsewhere. Only a
change with an unknown pin pays for the search of the history.

Test: `PlacementTest.restoresADefinitionWithAPinToADecommissionedServer`.

**Cost.** A search of the history for a change with an unknown pin.
