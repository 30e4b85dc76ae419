# connectors-13: a re-added MQTT ingestor received the topics of its predecessor

**Found.** An independent test of the connectors.

**Cause.** The broker's session kept the old filters, their list was deleted with the old log, and MQTT cannot list a
session's filters.

**Fix.** A source that finds a session before its first subscription stores that fact. It then acknowledges and skips, with a
warning, each message that matches no filter that it has ever requested. Ending the session instead would lose the queued
messages of filters that are still wanted.

**Cost.** A removed filter stays in the ingestor's log.

**Test.** `MosquittoTest.skipsTheTopicsOfAnInheritedSessionButNotTheBacklogOfARemovedFilter`.
