# Forty programs on one machine want a file while their job's model is slow to answer. It is not asked by each of them.
# Control: there is only one.
plan='--lease-ms 30000' machines 4
count=$(either 40 1)
gcc -static -o crowd -x c - <<END
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  int status, failed = write(1, "up\n", 3) != 3;
  while (access("/run/go", F_OK)) usleep(50000);
  for (int i = 0; i < $count; ++i)
    if (fork() == 0) return access("/usr/bin/env", F_OK) || sleep(2);
  while (wait(&status) > 0) failed |= status;
  return failed != 0;
}
END
start job on 4 vp run --place here -c 'migrate 1 && exec ./crowd'
await said job up
on 4 vp cluster pause 4 >/dev/null
touch /run/go
sleep 1
on 4 vp cluster resume 4 >/dev/null
finish job 60
expect 0 up
on 1 vp trace --last 100 -o trace.json >/dev/null
questions=$(jq '[0, (.traceEvents[] | select(.name == "Marks").args.count)] | add' trace.json)
((questions >= 1 && questions < 20)) || fail "the model answered $questions questions"
