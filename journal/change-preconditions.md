# Preconditions of a change

## Problem

Three answers were wrong, each reproduced in a browser:

- A rollback was drafted with `baseRevision`, and both clients replaced that by `planHash` before the commit. The hash covers
  only the change's own diff and scope, so a concurrent change elsewhere left a graph that was not the target.
- The console compared the editor's text with the graph at the time of *Plan*. Every edit that another operator had made
  since the tab was opened became part of the diff, in reverse.
- *New pipeline* was an ordinary graph file, and so replaced a pipeline of the same name.

## Options

| Option | Outcome |
| --- | --- |
| Keep `baseRevision` everywhere | Right for a rollback, whose target is the whole graph. An editor would fail after any change to any of hundreds of pipelines. |
| Compare the graph after the commit | It detects the fault after the damage. |
| A hash of each pipeline's definitions | Atomic, but clients need the hashes from a new property of `/v1/graph`, and a mismatch cannot say who caused it. |
| `dependsOn` beside `baseRevision` | Chosen. The leader searches the history after the base for edits of the listed pipelines and nodes, which also yields the author and the message. |

None was timed: the search covers only the changes after the base, and runs on the planning worker.

A rollback depends on everything, a revert on the nodes of its change, and `apply` on its files' pipelines. The console
compares the text with the revision that it was read from, and depends on the nodes that differ, so edits of different nodes merge.

The history lacks proposals that are in flight. Such a request is therefore never validated against them: it waits until they
are applied, as any change does whose speculative plan fails. A base that has left the history is a conflict.
