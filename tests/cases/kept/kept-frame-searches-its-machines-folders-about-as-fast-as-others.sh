# A kept frame searches 1,000 folders of plug-ins on its machine's own disk,
# and takes at most four times as long as a frame that is not kept, and a second more. Control: neither is kept.
# shellcheck disable=SC2016
plan='--tag 2=gpu' machines 3
mkdir opt
for n in 1 2 3; do on $n sh -ec 'mount -t tmpfs tmpfs opt; cd opt; mkdir $(seq 1000); touch $(seq -f %g/plug-in 1000)'; done
sleep 2 # What has changed since a job began is not compared.
milliseconds() {
	on 1 vp run need "$1" --retry 0 -t gpu bash -c 'began=$(date +%s%3N); find opt -name "*.so"; echo $(($(date +%s%3N) - began))'
}
usual=$(milliseconds -c1)
kept=$(milliseconds "$(either --keep -c1)")
((kept <= 4 * usual + 1000)) || fail "it took $kept ms, and $usual ms when it was not kept"
