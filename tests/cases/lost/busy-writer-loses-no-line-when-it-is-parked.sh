# A frame that writes to a pipe at full speed is parked five times. Every line arrives, once and in order. Control: it is not parked.
vp cluster up --nodes 3 --cores 1 --tag 3=gpu >/dev/null
build count <<'END'
#include <stdio.h>
#include <unistd.h>
int main(void) {
  long n = 0;
  while (++n % 1000 != 0 || access("enough", F_OK) != 0) dprintf(1, "%ld\n", n);
  dprintf(1, "%ld last\n", n);
}
END
echo 'NR == 1 { system(": >begun") } $1 != NR { print "line " NR " is " $0; exit } $2 { print $2 }' >check
start job bash -o pipefail -c 'vp run need -t gpu --evict park ./count | awk -f check'
await test -e begun
for turn in 1 2 3 4 5; do
	await listed 'any(.node == 3 and (.command | test("^./count")) and .state != "queued")'
	trigger vp run --priority 1 need -t gpu /bin/true
done
: >enough
finish job 30
expect 0 last
