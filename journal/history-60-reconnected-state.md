# history-60: state that was reconnected to a `sort` saw unsorted records

An independent test of the core found this regression from the second fix of [K30](K30-state-and-windows-across-a-change.md). One change disconnected a `state` junction from a `sort`, and the next restored it. The state saw `1 5 2 6`.

The `sort` forgot what it had released, because only state that was still downstream counted as continuing. It now remembers that if any stateful junction behind it remains in the graph (`EndedWindows`).

Cost: the older record is a dead letter, as after an edit upstream.

Test: `StateChangeTest.keepsTheOrderOfASortForStateThatIsDisconnectedAndReconnected`.
