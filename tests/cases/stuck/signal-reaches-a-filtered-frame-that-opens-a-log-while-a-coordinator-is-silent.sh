# A frame with a seccomp filter of its own opens shared logs for appending while a coordinator is silent. A signal
# reaches its handler at once, and not only after that node's verdict, which is half a minute away. Control: it does not append.
vp() { if [ "$2" = plan ]; then command vp "$@" --lease-ms 30000; else command vp "$@"; fi; }
machines 6
origin=$(plain_worker)
build frame <<'END'
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>
static void on_signal(int number) { mkdir("handled", 0777); }
int main(int count, char** words) {
	struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
	struct sock_fprog filter = {1, &allow};
	if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0) return 2;
	signal(SIGUSR1, on_signal);
	printf("frame %d\n", getpid());
	fflush(stdout);
	while (access("go", F_OK) != 0) usleep(10000);
	for (char log[] = "loga"; log[3] <= 'z'; ++log[3]) open(log, O_WRONLY | O_CREAT | (words[1][0] == 'a' ? O_APPEND : 0), 0666);
	for (;;) pause();
}
END
start job on "$origin" vp run --place here -c "exec ./frame $(either append write)"
await said job frame
silent=$(on 1 vp nodes --json | jq '[.[] | select(.role == "coordinator").node] | max')
kill -STOP "$(on "$silent" vp cluster status --json | jq ".[] | select(.node == $silent).pid")"
touch go
await test -e loga
sleep 1
start kill on "$origin" vp kill -s USR1 --job "$(cut -d' ' -f2 job.out)"
within 10 test -e handled || fail "the frame's handler has not run 10 s after the signal"
