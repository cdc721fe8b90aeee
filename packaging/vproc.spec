# build-rpm has laid the files out already.
Name: vproc
Version: %{version}
Release: 1
Summary: Process layer that makes a cluster behave like one Unix machine
License: MIT
Requires: iproute, nftables
%global _build_id_links none
%global __requires_exclude_from ^/usr/(share/doc|lib/python3.9)/

%description
Processes keep their PIDs, groups, signals, exit statuses and pipes while they
start on any node and move between nodes. This package has the daemon (vpd),
the command (vp), the shell (vsh) and the Python client.

%post
# A running node is not restarted: upgrades go node by node, at the operator's pace.
if [ -d /run/systemd/system ]; then systemctl daemon-reload; fi

%preun
rm -rf /usr/lib/python3.9/site-packages/vproc/__pycache__
if [ "$1" = 0 ] && [ -d /run/systemd/system ]; then systemctl disable --now vpd.service vproc-etcd.service; fi

%files
%dir %attr(0750, root, root) /etc/vproc
/usr/bin/*
/usr/sbin/*
/usr/lib/python3.9/site-packages/vproc
/usr/lib/systemd/system/*
/usr/libexec/vproc
/usr/share/bash-completion/completions/vp
%doc /usr/share/doc/vproc
/usr/share/man/man1/*
