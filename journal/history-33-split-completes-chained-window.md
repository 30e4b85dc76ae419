# history-33: an edit completed a chained window before the first window's lateness had passed

An independent test of recorded histories found it. A barrier emits open windows early, and with one ingestor they advanced the next junction's
watermark. They now never do, so that junction's own split marks its windows as partial.

Test: `WindowCompletenessTest.completesNoChainedWindowOnTheWindowsThatAChangeSplits`.

**Cost.** A chained window that a change splits is partial.
