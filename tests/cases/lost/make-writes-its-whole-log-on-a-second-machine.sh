# make sets O_APPEND on its output. It writes a log on the file server, and then writes it anew on another machine, where it shares
# the opening with its own stderr, or with its parent. All that is written through that opening is there, in order.
machines 3
file_server 1 2 3
printf 'all:\n\t@echo out1; echo err1 >&2; echo out2; echo err2 >&2\n' >Makefile
build append <<'END2'
#include <stdio.h>
int main() { return fputs("child\n", fdopen(3, "a")) < 0; }
END2
shot() {
	try shot 30 on 1 vp run --place here -c '(migrate 2; exec bash -c "$2"); (migrate $1; exec bash -c "$2")' shot "$(either 3 2)" "$1"
	expect 0 ""
	[ "$(xargs <server/log)" = "$2" ] || fail "after $1 the log has: $(xargs <server/log)"
}
shot 'make >files/log 2>&1; :' "out1 err1 out2 err2"
shot 'exec 3>files/log; echo before >&3; ./append; echo after >&3' "before child after"
