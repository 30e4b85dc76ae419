# K24: there was no way to revoke the administrator token

A review of the manual found none. `token revoke admin` answered "Unknown token".

No replicated or stored state holds that token, so replacing `admin.token` and restarting a server already ended it there, but
nothing said or tested so. The manual now has the procedure, and `token revoke admin` names it. The expected-failure script asked for
a revocation through the API. That would be a rotation command, and could leave a cluster without an administrator, so a test of
the procedure replaces it.

Test: `AccessTest.endsTheAdministratorTokenWhenItsFileIsReplaced`. Without the change, only its assertion on the message fails.

**Cost.** Ending the token needs a restart of every server.
