# The critical path of `bin/test`

**Problem.** It took 1,499 s on 32 cores: 105 s until the end of the build, about 500 s for the modules before `testing`, 480 s for `testing`, 54 s for the tutorial
and 335 s for the known bugs. Maven builds a module only after the tests of its dependencies, so one JVM ran `connectors` for 236 s and another `cli` for 94 s.

| Option | Verdict |
| --- | --- |
| More forks for `testing` | Rejected on paper. Each cluster needs about four cores, and its eight forks are busy for 87% of the time. |
| Run the known bugs that measure time (259 s) beside other tests | Rejected. They would measure the other tests. |
| Build once, and then run `surefire:test` for each module | Maven 3.8 then resolves the modules from the local repository, which checkouts share. |
| **Run the other modules, the static checks and the tutorial in a copy of the sources** | Chosen. It costs one more compilation, and changes no test. |

The same figures predict about 1,000 s. Below 16 cores, all steps still run in sequence.
