# A rush job evicts a frame, and renders a preview into the same file. The frame goes on from its own checkpoint, and not
# from that. Its renderer is behind a wrapper, and saves its work as it is evicted. Control: the preview has a file of its own.
vp cluster up --nodes 1 --cores 1 >/dev/null
install /dev/stdin render <<'END'
#!/bin/bash
trap 'sleep 0.3; echo saved >>"$VP_CHECKPOINT/work"; exit' TERM
[ "$VP_RESUME" = 1 ] || echo final >"$VP_CHECKPOINT/work"
echo "$VP_RESUME" >>resumes
until [ -e go ]; do sleep 0.1; done
mv "$VP_CHECKPOINT/work" picture
END
has_begun() { [[ -e resumes && $(wc -l <resumes) = "$1" ]]; }
job=$(vp run --detach -c 'need -o picture --retry 2 --evict TERM:20 bash -c "./render; exit"')
await has_begun 1
vp run --priority 50 -c 'need true'
await has_begun 2
start rush vp run --priority 50 -c 'need sh -c "until [ -e queued ]; do sleep 0.1; done; echo draft >$0"' "$(either picture preview)"
await eval 'vp frames --json "$job" | jq -e "any(.attempt == 3)" >/dev/null'
touch queued
await has_begun 3
vp run --priority 50 -c 'need true'
await has_begun 4
touch go
try wait 30 sh -c "vp wait $job && cat resumes picture"
expect 0 '0 1 1 1 final saved saved saved'
