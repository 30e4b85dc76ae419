# console-3: Discard dropped more than its dialog stated

**Found by** an independent test of the console.

**How it showed.** The dialog counted 500 records. It was confirmed 20 s later, and 2,550 were lost.

**Cause.** The console sent `all: true`, which the server resolved when the request arrived.

**Fix.** Each dialog sends an `id`, and the `revision`, `destinations` and `end` of the backlog that it has shown. That also fixes console-6,
in which a redirect went to a sink that another operator had set while the dialog was open: it now gets 409. For console-4, the dialogs of a
stateless junction say what happens to its consumers.

**Cost.** None.

**Tests.** The last three of `confirmation.test.js`.
