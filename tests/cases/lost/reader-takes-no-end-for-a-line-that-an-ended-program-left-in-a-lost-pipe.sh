# A program writes a line to a pipe that was empty, and ends. Its parent hears of that, and the pipe's node is lost.
# The reader gets the line or is killed, and sees no end of file. Control: the node lives.
cluster 6
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
cat >shot.sh <<END
( migrate $1
  bash -c 'echo first; until [ -e ready ]; do /bin/true; done; sleep 0.3; /bin/echo second; : >written; exec /bin/sleep 100' | {
	read -r line; migrate $2; : >ready; until [ -e go ]; do sleep 0.05; done
	( read -r line; echo "got \$line" ); echo \$? >result; } ) &
until [ -s result ]; do sleep 0.1; done
END
start shot env VP_NODE="$3" vp run --place here shot.sh
await test -e written
trigger vp cluster kill "$1"
touch go
within 30 test -s result || fail "the reader has not ended"
[[ $(cat shot.out result | xargs) = @(got second 0|$(either 137 -)) ]] || fail "the reader gave: $(cat shot.out result | xargs)"
