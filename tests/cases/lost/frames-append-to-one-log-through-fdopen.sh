# Frames on two machines open one log on the file server, and only then ask to append to it, as `fdopen` does.
# Both lines are there.
machines 3
file_server 1 2 3
build frame <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(int count, char** words) {
	FILE* log = fdopen(open("files/log", O_WRONLY | O_CREAT, 0644), "a");
	creat(words[2], 0644);
	while (access(words[3], F_OK) != 0) usleep(20000);
	return fprintf(log, "%s\n", words[1]) < 0 || fclose(log) != 0;
}
END
try shot 30 on 1 vp run --place here -c '(migrate 2; ./frame one first second; : >written) &
	(migrate $1; until [ -e first ]; do sleep 0.05; done; exec ./frame two second written); wait' shot "$(either 3 2)"
expect 0 ""
[ "$(xargs <server/log)" = "one two" ] || fail "the log has: $(xargs <server/log)"
