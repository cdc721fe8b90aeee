# A real program runs a command under `need`. The command gets the variables that a shell would reset, and an ignored SIGCHLD.
# Control: it runs under `nice`.
build probe <<'END'
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
int main(void) {
	printf("%s %s %s %d\n", getenv("IFS") ?: "-", getenv("OPTIND") ?: "-", getenv("PPID") ?: "-", signal(SIGCHLD, SIG_DFL) == SIG_IGN);
}
END
cluster 2
for wrapper in need "need --retry 1"; do
	try job 20 vp run env --ignore-signal=CHLD IFS=e: OPTIND=7 PPID=9 $(either "$wrapper" nice) ./probe
	expect 0 "e: 7 9 1"
	try job 20 vp run env $(either "$wrapper" nice) ./probe
	expect 0 "- - - 0"
done
control || for wrapper in need "need --retry 1"; do # A builtin must still get its children's statuses.
	try job 20 vp run env --ignore-signal=CHLD $wrapper eval '(exit 3) & wait $!; exit $?'
	expect 3 ""
done
