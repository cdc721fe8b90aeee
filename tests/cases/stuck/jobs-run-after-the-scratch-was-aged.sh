# machines.md: "age its files on the server, but for vp-* and .vp-*". The cleaner also takes old empty folders, as systemd-tmpfiles and
# tmpreaper do, and so takes `var-tmp`, which nobody has used. Jobs that do not use /var/tmp still run. Control: no cleaner.
machines 3
touch -d '40 days ago' scratch/var-tmp
trigger find scratch -mindepth 1 -depth ! -path '*/vp-*' ! -path '*/.vp-*' -mtime +30 -delete
runs() { try shot 20 on 1 vp run -c '/bin/echo rendered' && [ "$status: $output" = "0: rendered" ]; }
within 15 runs || fail "$seen; nodes: $(on 1 vp nodes --json | jq -c 'map([.state, .why])')"
