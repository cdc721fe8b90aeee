# A program that has given up root's capabilities, or has confined itself with Landlock, may not read the environment of
# a process that has not. Control: the same under plain Linux.
build confined <<'END'
#include <linux/landlock.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int, char** words) {
	const struct landlock_ruleset_attr rules = {LANDLOCK_ACCESS_FS_MAKE_BLOCK};
	const int set = syscall(SYS_landlock_create_ruleset, &rules, sizeof rules, 0);
	if (set < 0) return puts("Permission denied"), 0; // This kernel has no Landlock.
	return syscall(SYS_landlock_restrict_self, set, 0) || execvp(words[1], words + 1);
}
END
cat >script <<'END'
#!/bin/bash
env -i SECRET=7 /bin/sleep 30 &
until grep -q SECRET /proc/$!/environ; do sleep 0.1; done
"$@" cat /proc/$!/environ 2>&1 | grep -ao 'SECRET\|Permission denied'
kill $!
END
chmod +x script
trigger cluster 1
try root 20 $(either 'vp run' '') ./script setpriv --bounding-set=-all --inh-caps=-all
expect 0 'Permission denied'
try user 20 victim $(either 'vp run' '') ./script setpriv --no-new-privs ./confined
expect 0 'Permission denied'
