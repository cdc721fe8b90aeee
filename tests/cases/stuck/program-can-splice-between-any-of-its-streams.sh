# splice, tee, vmsplice and sendfile carry every byte to and from the job's own pipes and files. Control: plain Linux.
cluster 2
build relay <<'END'
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <unistd.h>
static int own[2];
static char bytes[100000];
static off_t offset;
static ssize_t step(const char* way) {
  if (strcmp(way, "straight") == 0) return splice(0, NULL, 1, NULL, sizeof bytes, 0);
  if (strcmp(way, "from-offset") == 0) return splice(0, &offset, 1, NULL, sizeof bytes, 0);
  if (strcmp(way, "to-offset") == 0) return splice(0, NULL, 1, &offset, sizeof bytes, 0);
  if (strcmp(way, "sendfile") == 0) return sendfile(1, 0, NULL, sizeof bytes);
  if (strcmp(way, "look") == 0) return tee(0, 1, sizeof bytes, 0);
  const int by_memory = strcmp(way, "memory") == 0;
  const ssize_t size = by_memory ? vmsplice(0, &(struct iovec){bytes, sizeof bytes}, 1, 0) : splice(0, NULL, own[1], NULL, 60000, 0);
  for (ssize_t done = 0, more; done < size; done += more) {
    if (by_memory) {
      more = vmsplice(1, &(struct iovec){strndup(bytes + done, size - done), size - done}, 1, 0);
    } else if (strcmp(way, "tee") == 0) {
      more = read(own[0], bytes, tee(own[0], 1, size - done, 0));
    } else {
      more = splice(own[0], NULL, 1, NULL, size - done, 0);
    }
    if (more <= 0) return -1;
  }
  return size;
}
int main(int count, char** words) {
  ssize_t size = pipe(own) + 1;
  while (size > 0) size = step(words[1]);
  if (size < 0) perror(words[1]);
  return size < 0;
}
END
seq 60000 >numbers
run=$(either 'vp run' '')
check() {
	try job 20 bash -o pipefail -c "$1"
	expect 0 ''
	cmp numbers copy || fail "$1 gave other bytes"
}
for way in straight through tee memory; do check "cat numbers | $run ./relay $way | cat >copy"; done
for way in through from-offset sendfile; do check "$run ./relay $way <numbers | cat >copy"; done
for way in through to-offset; do check "cat numbers | $run ./relay $way >copy"; done
try job 20 bash -o pipefail -c "{ yes || true; } | $run ./relay straight | head -n 1"
expect 141 y
if ! control; then
	try job 20 bash -o pipefail -c "echo line | vp run ./relay look | cat"
	[[ $status = 1 ]] && grep -q 'cannot use tee' job.err || fail "$seen"
fi
