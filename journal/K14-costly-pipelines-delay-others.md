# K14: costly pipelines delay others

Found by `bench hostile`. Open, and no specific cause has been isolated.

In short runs with all processes on eight cores of a busy machine, where the bound is 250 ms, `partitions` delayed other pipelines by 366 and 648 ms,
`deadSinks` by 149 to 275, `unboundedState` by 128, `slidingWindows` by 75 and `deadLetters` by 31.

**Test.** `testing/known-bugs/run.py K14` is an expected failure.
