# A cleaner takes the farm's old, empty `tmp`. A node that is restarted afterwards takes work like the others. Control: no cleaner.
machines 4
trigger rmdir scratch/tmp
on 4 vp cluster restart 4
works() { on 1 vp nodes --json | jq -e '.[3] | .state == "up" and .role != "no-work"' >/dev/null; }
within 15 works || fail "node 4: $(on 1 vp nodes --json | jq -r '.[3].why')"
