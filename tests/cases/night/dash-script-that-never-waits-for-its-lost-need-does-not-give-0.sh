# As script-that-never-waits-for-its-lost-need-does-not-give-0, in dash. Control: no node fails.
vp cluster up --nodes 5 --tag 5=far --transient 5 >/dev/null
start job vp run --place here dash -c 'need -t far sh -c ": >begun; until [ -e go ]; do sleep 0.1; done; : >picture" &
	until [ -e go ]; do sleep 0.1; done'
await test -e begun
trigger vp cluster kill 5
trigger await eval 'vp nodes --json | jq -e "any(.state == \"down\")" >/dev/null'
touch go
finish job 30
[[ $status != none && ($status != 0 || -e picture) ]] || fail "there is no picture, and $seen"
