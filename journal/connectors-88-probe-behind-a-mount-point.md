# connectors-88: the size probe reaches subscribers behind a mount point

An independent test of the fix for connectors-22 found it. The broker prefixes the probe's topic, so it no longer starts with `$`, and a wildcard matches it.

It is open, and no fix was tried. The probe stays, because it prevents a loss.
