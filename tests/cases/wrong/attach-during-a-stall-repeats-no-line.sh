# `vp attach` is begun for eight jobs of real programs while every node is stalled, and so are moves of those. No client is ever stopped or cut off, so each
# line goes to just one of them. Control: nothing stalls.
# Time limit: 120 s
cluster 12
build ticker - <<'END'
#include <stdio.h>
#include <unistd.h>
int main(void) {
  for (int k = 1;; ++k) dprintf(1, "%d %d\n", getpid(), k), usleep(200000);
}
END
for j in {1..8}; do start job$j-0 vp run --place random -c 'echo job $$; for k in 1 2 3 4; do ./ticker & done; wait'; done
for j in {1..8}; do await said job$j-0 ' 3$'; done
daemons=$(vp cluster status --json | jq '.[] | select(.node).pid')
for k in 1 2 3 4; do
	trigger kill -STOP $daemons
	sleep 1
	for j in {1..8}; do start job$j-$k vp attach "$(awk '/^job/ {print $2}' job$j-0.out)"; done
	for pid in $(awk '$2 == 1 {print $1}' job*-0.out); do echo $pid $((RANDOM % 12 + 1)); done >moves
	vp migrate - <moves >/dev/null &
	sleep 6
	kill -CONT $daemons
	for j in {1..8}; do await ended job$j-$((k - 1)); await said job$j-$k .; done
	sleep 1
	twice=$(sort job*.out | uniq -d | paste -sd,)
	[ -z "$twice" ] || fail "at attachment $k, these lines went to both clients: $twice"
done
