# A script asks for 8G a frame, and a wrangler lowers that to 100M. A frame that outgrows it "still gets twice what it outgrew",
# and not the 8G that the limit replaced. Control: the script asked for 50M.
vp cluster up --nodes 2 --cores 2 --memory 8G >/dev/null
echo 'import time; scene = b"x" * (130 << 20); time.sleep(5)' >render.py
job=$(vp run -d -c "until [ -e go ]; do sleep 0.1; done; need -m $(either 8G 50M) --retry 1 --on memory python3 render.py")
vp limit "$job" --memory 100M
touch go
try shot 30 vp wait "$job"
held=$(vp frames --json "$job" | jq -c 'map(.memory / 1048576)')
[ "$held" = '[100,200]' ] || fail "its attempts held $held MiB"
