// With no argument, says whether it has the key. Otherwise it makes a session keyring with that key, and
// executes its arguments.
#include <linux/keyctl.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char** words) {
  if (count == 1)
    return puts(syscall(SYS_keyctl, KEYCTL_SEARCH, KEY_SPEC_SESSION_KEYRING, "user", "token", 0) > 0
                    ? "key"
                    : "none") < 0;
  if (syscall(SYS_keyctl, KEYCTL_JOIN_SESSION_KEYRING, 0) < 0 ||
      syscall(SYS_add_key, "user", "token", "x", 1, KEY_SPEC_SESSION_KEYRING) < 0)
    return 9;
  return execvp(words[1], words + 1);
}
