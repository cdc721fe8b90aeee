# The thread that does a daemon's work stops for good, though the rest of the daemon could run. The node's processes are reported
# dead within 10 s, and its real program writes nothing after that. Control: the whole daemon is stopped.
cluster 4
node=$(vp nodes --json | jq '[.[] | select(.role != "coordinator").node] | first')
daemon=$(vp cluster status --json | jq ".[] | select(.node == $node).pid")
build hold <<'END'
#include <stdlib.h>
#include <sys/ptrace.h>
#include <unistd.h>
int main(int count, char** words) {
  return ptrace(PTRACE_SEIZE, atoi(words[1]), 0, 0) || ptrace(PTRACE_INTERRUPT, atoi(words[1]), 0, 0) || pause();
}
END
VP_NODE=$((node % 4 + 1)) start shot vp run --place here -c "
	(migrate $node; exec dash -c 'while :; do echo >>ticks; sleep 0.05; done') &
	wait \$!; echo \$WAIT_REASON"
await test -s ticks
if control; then kill -s STOP "$daemon"; else start hold ./hold "$daemon"; fi
began=${EPOCHREALTIME/./}
within 10 said shot 'killed by node failure' || fail "no report"
((${EPOCHREALTIME/./} - began <= 10000000)) || fail "the report took over 10 s"
ticks=$(wc -l <ticks)
if control; then kill -s CONT "$daemon"; else signal KILL hold; fi
is_back() { vp nodes --json | jq -e 'all(.state == "up")' >/dev/null; }
within 30 is_back || fail "the node did not join again"
[ "$(wc -l <ticks)" = "$ticks" ] || fail "the program ran after it was reported dead"
