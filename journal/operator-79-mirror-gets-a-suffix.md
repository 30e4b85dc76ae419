# operator-79: after the upgrade, an upstream edit changed the ids of a mirror

An independent test of the operator's tools found it. Under 0.2.0, two emitters published to one topic name at different brokers, with plain ids.
After the upgrade, an edit upstream gave one of them a suffix, and a replay then delivered its earlier records under second ids.

**Cause.** The wider scope of [connectors-23](connectors-23-topic-id-scope.md) also applied to pairs that 0.2.0 had planned.

**Fix.** Two emitters that already deliver the same records with plain ids keep them, for as long as both keep their destinations, unless they share a broker.

**Cost.** If such a pair reaches one cluster through different brokers, its ids stay equal, as under 0.2.0. Nothing tells it from a mirror.

Test: `ConnectorScopeTest.keepsThePlainIdsOfAnEarlierMirrorUnlessItSharesABroker`.
