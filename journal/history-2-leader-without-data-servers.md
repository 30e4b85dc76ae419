# history-2: a leader that reached no data server kept the leadership

An independent test of recorded histories found it. With the links between the leader and the data servers cut, every change failed and
nothing could fail over, although the two other control servers reached everyone.

The leader confirmed only its majority of control servers, and concluded that the data servers were down.

A server without a leader already sends hellos to every control server. Each control server now reports those that have done so for a
second. If more of them are unknown to the leader than it has sessions with data servers, it transfers the leadership. Transferring
whenever most data servers are silent was rejected: if they are really down, no leader would stay long enough to fail them over.

It costs one field in the status, and one election in this fault.
`FaultTest.transfersTheLeadershipFromAServerThatReachesNoDataServer` shows the fix.
