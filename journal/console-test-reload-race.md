# A console test's reload failed once on an overloaded machine

`confirmation.test.js` got `Page.reload: Not attached to an active page` at a load average of about 300.

**Failed attempt.** A second `page.goto` in place of the reload failed two tests with `ERR_ABORTED`, and was undone.

**Open.** The first load still has the former token, so the console probably changes its fragment during the next navigation. Clearing the session storage on a page without scripts should end that.
