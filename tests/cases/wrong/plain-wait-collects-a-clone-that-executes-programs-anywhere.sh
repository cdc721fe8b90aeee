# Children that clone made with no exit signal execute a real shell or vsh, here or on another node. As soon as one has
# written, a plain wait knows it. Control: plain Linux, and dash for both.
build parent <<'END'
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char** shells) {
	for (int round = 0; round < 12; ++round) {
		int in[2], out[2], status = 0;
		char byte;
		if (pipe(in) != 0 || pipe(out) != 0) return 2;
		const pid_t child = syscall(SYS_clone, 0, NULL, NULL, NULL, 0);
		if (child == 0) {
			dup2(in[0], 0), dup2(out[1], 1), close(in[1]);
			_exit(execlp(shells[1 + round % 2], "sh", "-c", "echo; read line; exit 7", NULL));
		}
		if (read(out[0], &byte, 1) != 1) return 2;
		if (waitpid(child, NULL, WNOHANG) != 0) return puts("there is no such child"), 0;
		close(in[0]), close(in[1]), close(out[0]), close(out[1]);
		if (waitpid(child, &status, 0) != child || WEXITSTATUS(status) != 7) return puts("its status is lost"), 0;
	}
	puts("ok");
}
END
trigger cluster 3
for place in here random; do
	try job 60 $(either "vp run --place $place" env) ./parent dash "$(either "$(command -v vsh)" dash)"
	expect 0 ok
done
