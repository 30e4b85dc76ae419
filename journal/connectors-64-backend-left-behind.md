# connectors-64: a stalled PostgreSQL backend was sometimes left running

`PostgresSinkTest.replacesAConnectionThatStallsDuringACopyAndEndsItsBackend` failed in one of five full test runs.

A backend was ended only if the driver already reported its connection as closed when the writer closed it. By the code, that
depends on which call notices the timeout first; the failure was not reproduced on demand.

A new connection now always ends the previous one's backend, which its process id and start time identify. It costs nothing.
