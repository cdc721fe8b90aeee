# outside-1003: a name that was late at boot kept a node down for good

Found by an independent test of what 0.3.0 assumes of its surroundings.

With DNS or the directory of groups a few seconds late, `vpd` ended with status 2, after which systemd does not start it again.

**Cause.** An unknown name was taken for a mistake in the configuration.

**Fix.** An unknown host, user or group gives status 1, with the same message, so the service tries again each second.

**Tests.** `service-is-restarted-if-a-name-is-not-known-yet-at-boot`.

**Cost.** A misspelt name is also tried for ever.
