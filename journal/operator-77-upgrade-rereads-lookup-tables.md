# operator-77: the upgrade read running lookup tables with new CSV rules

An independent test of the operator's tools found it. After a rolling upgrade from 0.2.0, a table with the cell `2026-01-01 00:00-05:00` no
longer loaded, which stopped its junction. An optional field whose column had another sign became null.

**Cause.** Tables are parsed again wherever a junction is compiled, and the stricter rules for intervals, zone names, signs, accents,
encodings and NUL bytes applied to every version of a junction.

**Fix.** A junction with the expression version of feature level 1 reads its table with the rules of 0.2.0. An edit of its logic at level 2 gives it the
new rules, and is refused with the cause if the table does not meet them.

**Cost.** Until `finalize-upgrade`, new junctions also have the earlier rules.

Test: `InitialTableRulesTest`, whose expected values are those of the decoder of 0.2.0.
