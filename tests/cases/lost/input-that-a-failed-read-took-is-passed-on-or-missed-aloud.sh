# A program's read of its piped input gives EFAULT, and it ends without another. The next reader gets that input, or the job fails and says why.
# The control is plain Linux.
build program <<'END'
#include <unistd.h>
int main(void) { return read(0, (void*)main, 2) != -1; }
END
trigger cluster 1
fed() { seq 3 | $(either 'vp run' dash) -c './program; cat'; }
try shot 20 fed
expect_or_failure '1 2 3' 'failed read'
