# The upgrade to 0.5.0 stops the cluster

Replicas, and a task and its successor, must compute equal outputs from one log. The fixes of 0.5.0 change what `resample`, windows and sorts output and store,
and how the planner derives scopes and waits. A server of 0.4.0 beside one of 0.5.0 would give one id two contents, or misread keyed state.

| Option | Result |
| --- | --- |
| Keep both behaviors until `finalize-upgrade` | Each wrong answer stays in the code behind a level check, and the fixes take effect only at a change of each node. Rejected |
| Feature level 4 and wire version 5, with the conversion of 0.4.0 | Chosen. Mixed versions refuse each other |

**Cost.** One stop of all servers, although the manual of 0.4.0 announced rolling upgrades. The conversion of a level 3 state only raises the level.

`testing/stored-formats/0.4.0.zip` was written by release 0.4.0 before any format changed. It has its data directories, a backup, and the rows that it delivered from them, now also
through `resample`, `correctFor` and a keyed relay.
