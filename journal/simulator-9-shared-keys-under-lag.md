# simulator-9: windows of shared keys still go wrong during lags and edits

A random simulation of windows and sorts over several lagging ingestors failed 80 of 200 seeds before the fixes of history-37, -38 and -44, and 9 after them.
In eight, a window left through older downstream logic than one of its inputs has. In one, a punctual record became late.

It is open and not diagnosed. That simulation is not yet in the test suite.
