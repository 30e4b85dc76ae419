# A token for each of 40,000 sites

## Problem

Creating 7,000 tokens took 150 s: each edit copied the whole map, sent it to every server, and every server wrote it to disk. Each election did
the last two again. Any site's token could send any other site's readings.

## Options

Only the last of each table was built.

| Distribution | Why not |
| --- | --- |
| Signed tokens that carry their claims | Revocation and listing still need a replicated table, and every server would hold the signing key. |
| Resend the changed buckets of a hash table | A batch of 1,000 tokens touches about 640 of 1,024 buckets, so batches would cost quadratic traffic. |
| A replicated edit counter | Control servers that convert old snapshots at different points would count differently, and a restored control state reuses numbers. |
| **A digest of the set, and the last 1,024 edits on each control server** | A server's hello has its digest. The leader sends the edits since that digest, or everything. The server verifies the result. |

| In memory | Why not |
| --- | --- |
| A map of records | Every start decodes 40,000 tokens, and every election copies them into the speculative state. |
| **1,024 buckets of encoded entries** | A snapshot shares the buckets. A request decodes one token. 40,000 take 3.2 MB. |

One command creates all tokens of a file. With batches, an interruption would leave names whose secrets nobody has.

A forbidden HTTP request takes the path of an invalid one, so its partition confirms the schema first. Otherwise a server with a stale schema
could give a final 403 for a field that was just added.

The binding alone left one hole: a site could send another site's producer id with a high sequence, which gives that site 409 from then on. So producer ids are
qualified by the bound value.

## Result

Creating 40,000 takes 3.8 s. Against one token, the medians of six alternating runs differ by +4% (request), 0% (change), -12% (election), 0% (data server's start) and +4%
(control server's start). The machine was busy, and runs of one kind varied by up to a factor of two, so none of these differences is significant.

Two clusters that ran side by side and took turns gave a sharper comparison: +1.2% (request), 0% (change), -5.9% (election and a change), +1.4% (data server's start) and +1.9% (control server's start).
The starts include the JVM of `local restart`, and varied from 1.6 to 2.8 s.
