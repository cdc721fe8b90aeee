# core-307: the guide's last step for `--replace-coordinators` killed frames

The guide ran the heir with `systemd-run` and systemd's defaults, so `systemctl stop` sent SIGTERM to its agents and to users' programs too, and not only to the daemon, which would have drained them.

**Found by** an independent test of the operator's tools.

The command now has the service's settings, `KillMode=mixed` among them. No test runs systemd: the fault was shown by sending SIGTERM to a daemon's whole tree of processes, and its control sent it to the daemon alone.
