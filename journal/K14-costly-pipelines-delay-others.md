# K14: costly pipelines delay others

Found by `bench hostile`. Open, and no specific cause has been isolated.

In short runs with all processes on eight cores of a busy machine, where the bound is 250 ms, `partitions` delayed other pipelines by 366 and 648 ms,
`deadSinks` by 149 to 275, `unboundedState` by 128, `slidingWindows` by 75 and `deadLetters` by 31.

One run of `partitions` on four cores delayed another pipeline by 1,277 ms. The peaks came about 1, 4 and 7 s after the submission of the 1,024 logs. In each, the other logs
committed nothing for over 1 s in total on at least two of the three servers, and no gate or sink was among the four largest stages. So the wait is on the commit path, which all logs share. It was not profiled.

**Test.** `testing/known-bugs/run.py K14` is an expected failure.
