# Each machine has its own copy of 600 small files, with times of its own. Once one job has read them, another asks the model little, even on another
# machine. It still sees a change on either side that keeps a file's size and time, and what it has read binds it after the model has gone.
# Control: nothing changes.
machines 4
for n in $(seq 30); do mkdir -p tools/$n && (cd tools/$n && echo new | tee {1..20} >/dev/null); done
for n in 1 2 3 4; do on $n sh -ec 'mount -t tmpfs tmpfs /opt; cp -r tools /opt'; done
echo 'cat /opt/tools/*/* | sort -u' >frame
render() { try job 30 on 4 vp run --place here -c "migrate $1; bash frame"; }
change() { on "$1" env -C /opt/tools/17 sh -c "touch -r 9 /tmp/time; echo $2 >9; touch -r /tmp/time 9"; }
render 2
expect 0 new
nft 'add table bridge counts; add chain bridge counts forward { type filter hook forward priority 0; }
	add rule bridge counts forward iifname port3 oifname port4 counter'
render 3
expect 0 new
packets=$(nft list table bridge counts | grep -oP 'packets \K\d+')
echo "$packets packets" >&2
((packets < 300)) || fail "the second job sent the model $packets packets"
trigger change 3 old
render 3
expect 0 new
try job 30 on 4 vp run --place here -c 'migrate 3; cp /opt/tools/17/9 copy && cat copy'
expect 0 new
trigger change 4 NEW
render 2
expect 0 "$(either 'NEW new' new)"
change 4 new

job=$(on 4 vp run --detach -o shot.log -c 'migrate 3; (migrate 2; exec cat /opt/tools/17/9) & wait; : >begun
	until [ -e go ]; do sleep 0.1; done; cat /opt/tools/17/9')
await test -e begun
trigger on 4 vp cluster kill 4
touch go
try end 30 on 1 vp wait "$job"
output=$(grep -x 'old\|new' shot.log | xargs)
[[ $output != *old* ]] || fail "the old file was read once the model had gone"
expect_or_failure 'new new' 'a machine was passed over'
