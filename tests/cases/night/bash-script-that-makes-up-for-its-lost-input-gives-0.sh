# A bash script is given a frame by a process substitution. It finds that input empty, and renders the frame again. The shot succeeds.
# Control: no node fails.
vp cluster up --nodes 5 --tag 5=far --transient 5 >/dev/null
printf '#!/bin/sh\n: >begun\nuntil [ -e go ]; do sleep 0.1; done\necho picture\n' | install /dev/stdin render
install /dev/stdin compose <<'END'
#!/bin/bash
read -r frame || frame=$(need ./render)
echo "$frame"
END
start job vp run --allow-loss --place here bash -c './compose < <(need -t far ./render) && echo done'
await test -e begun
trigger vp cluster kill 5
trigger await eval 'vp nodes --json | jq -e "any(.state == \"down\")" >/dev/null'
trigger await listed 'all(.state != "zombie" and .node != 5)'
touch go
finish job 30
expect 0 'picture done'
