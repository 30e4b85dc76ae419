# Id suffixes are assigned once and stored

## Problem

A suffix was a function of the current names and edges. So a repair had to derive what the planner had derived in the record's
revision, and three implementations did: the planner, `PlainIdTable` with `InputNames`, and `SinkHistory` with `EarlierIds`. Each fix
moved their disagreement. operator-103 and operator-112 were left, each with an expected-failure test.

## Options

| Option | Outcome |
| --- | --- |
| Only declared suffixes, empty by default | Refuted earlier: delete A, move B to its sink and replay B, which overwrites A's rows. |
| Store the current suffixes and no history | Remove an input and revert that: the input returns with another suffix, and a replay gives second ids. 0.3.0 got that right. |
| Store ranges of revisions in the graph node | A plan would depend on its revision, so every concurrent commit would make it prepare again. |
| Store the suffixes in the node, and those that a change replaces in its history record | Built. They expire with the history, and a repair then asks. |

The empty suffix is kept like any other, so adding a second input no longer changes the ids on the first. That needs one more
condition: an id on the plain input can end with the new input's name, from a merge upstream. `SuffixAllocator` compares the last
suffixes of overlapping paths, and adds a number. The planner, a reprocess and a replay all use it.

Nodes of earlier releases have no stored suffixes. They are read by the old rule, until a change would give them other ones. Their
history has no periods, so a replay from before a rewiring by an earlier release states its suffix. A replay after a redirect always
does, which also covers operator-50.

## Where the rule was not enough

- "Unless that emitter had that sink in the record's revision" allows an overwrite. A and B read two routes into one sink, both with plain
  ids. A is rewired to the whole input, gets a suffix, and replays with its stored plain ids over B's rows. A repair now also asks once an
  emitter has been assigned a suffix for other edges (`asksForASuffixOnceAnEmitterReadsTheRouteOfAnother`).
- A change with `redirectBacklog` is the answer that a change of host must give, and has no property for a suffix. Its backlog keeps its ids, and
  `idSuffix` is needed only if another emitter of the ingestor has used the sink.
- A route edit between two plain emitters of one sink is no such case. A replay then delivers a record under the id that the other
  emitter gave it, as a correction. A reprocess used to add a suffix there, and now does the same as the replay.
- T2-1: a junction before A is rewired to B's route, and A stays plain because B is deleted or gets the suffix. A replay reused 5 of 5 of B's ids,
  and ignored a stated suffix. It now asks if the stored suffix is empty, any edge of the path is newer than the record and another emitter has used the sink, and a stated
  suffix always applies. Asking after every rewiring would refuse the ordinary repair of a lone emitter. Refusing a suffix that differs from the stored
  one would block dead letters of mixed revisions, whose replay has no range. The cost: a fresh suffix gives A's own earlier outputs second ids.

## Inputs follow the same rule

replay-1 and replay-2 had one cause. The emitter's suffix was stored or stated, but an input without a stored suffix silently took its current one. Now each route of each input has
a stated suffix, else the stored one, else the current one, and the last only if no removed input of that node had other suffixes on its paths. One comparison of inputs also tells
whether a path has gained an edge, for a replay and a reprocess alike. It replaced two markings of periods, which looked only at empty suffixes and only at a replay's junctions.

| Option | Outcome |
| --- | --- |
| `--id-suffix` replaces the whole suffix | Two overlapping inputs get one id. |
| Derive 0.3.0's suffixes from its history at the upgrade | A second planner, against the rule, and the history can have expired. |
| Match inputs by node key only, and ask | A revert of a deletion would ask, although the planner itself keeps suffixes by name. Deleted nodes now record their periods. |
| A stated suffix overrides every range of a redirect | The console and the manual pass the empty one, which would overwrite another emitter's rows. A partly delivered range beside one that needs a suffix would get second ids. |

redirect-1 was similar: a use of a sink named its stream, and the ingestors behind a deleted `sort` were derived from the current graph. The use now stores them.

## A backlog keeps the suffix that it has at a sink

redirect-2 (`cluster`, seed 1774): a redirect was refused because its hold had ended, and was repeated with a suffix. The backlog was already at that sink and partly delivered.
A stated suffix that no range needed applied to all ranges, so those outputs got a second id. The rule also depended on the lag: one command kept a range's ids
while another range needed the suffix, and replaced them once that range had finished, or when the command was repeated.

| Option | Outcome |
| --- | --- |
| State a suffix in the simulator only after a refusal that asks for one | Hides the dependence on the lag, which an operator who follows the refusal meets too. |
| Ignore a suffix that no range needs | No second id, but an operator who expects new ids is not told, as in T2-1. |
| Apply it only where it is needed, and refuse one that no range gets | Built. The cost: new ids for a backlog, also after a wrongly stated suffix, now take a replay. |

A topic is one scope of ids at all brokers, so a backlog that moved between brokers kept its suffix unasked. A mirror's backlog then repeated the ids of the emitter that it
mirrors. A repair now asks in that case, and a change with `redirectBacklog` uses the emitter's new suffix (`MirrorBacklogTest`).

## Wrong guess

The first replay looked up the suffixes of every entry. A barrier has the revision before it, in which a new emitter had no sink, and nine tests
were refused needlessly. Only entries with records count.
