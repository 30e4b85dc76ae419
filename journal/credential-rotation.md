# Rotating certificates and the administrator token

## Problem

Each server read one authority, one certificate and one token at start-up. Nothing could be revoked, and replacing the authority
needed a stop of the whole cluster.

## Options

The rejected options were not built.

| Option | Why not |
| --- | --- |
| Files only, read again when they change | A new authority needs three rounds of copying: trust both, present the new, drop the old. A server that misses the last round accepts the old key or token for ever. |
| Send new keys through the API | The server must write its configuration directory, and a stolen key could intercept its own replacement. |
| A versioned trust list in the control state | A server with an old disk or old files must decide which list wins. |
| Certificate revocation lists | They need the authority's key to sign them, which is kept off the servers, and they close no open connection. |

## Decision

Keys travel as files, once. Trust travels through the control plane as two sets that only grow: added authorities and revoked
fingerprints. A server takes the union of its files, its stored copy and what the leader sends, so the order never matters.

Revocation is checked after the TLS handshake, where the mesh already checks the peer's name. The same check serves open
sessions. At most one is reset per tick, because that causes new handshakes.

The administrator token's secrets became ordinary entries of the token table, which servers already receive. That left one hole: a
server that was down during the rotation starts with the old secret in its file. So a server now accepts no token until it has received the table.

A server is revoked by the fingerprints that the setup directory has recorded for it. Revoking its name was rejected: the set only grows, so the name could never return.

The first version also closed every idle connection of a revoked token. It was left out: with 40,000 sites each revocation would hash 40,000 secrets, and each request is checked anyway.

The first version wrote the new authority's key before its certificate, so an interruption between them left a key without one. The key is now written last, and selects the issuer.
