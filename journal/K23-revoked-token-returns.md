# K23: a server that started without a leader learned a revoked token again

The manual stated this, and a simulated cluster showed it. The server took the tokens of the first peer that answered, which
could have been cut off before the revocation.

Tokens now have a version: the leader's term, and the number of edits in it. Each server stores the hashes of its newest set, and
after a start without a leader it uses the newest of that set and of all peers' answers. It does not use the stored set until a peer
has answered, because it may itself have been down during a revocation. A server that no news of the revocation can reach still
accepts the token; the alternative would stop every producer when the control majority is lost.

Each election and token edit costs every server one small synced file.

Test: `RevokedTokenTest`.
