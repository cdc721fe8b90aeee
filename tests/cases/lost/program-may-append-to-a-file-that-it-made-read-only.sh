# A user's program makes a read-only file, and writes it through fdopen with "a". Nothing else uses that file. The job succeeds.
# Control: the file's mode allows writing.
machines 2
caching='' file_server 1 2
build publish <<END
#include <fcntl.h>
#include <stdio.h>
int main(void) {
  FILE* list = fdopen(open("files/list", O_WRONLY | O_CREAT, $(either 0444 0644)), "a");
  return fputs("frame\n", list) < 0 || fclose(list) != 0;
}
END
try job 20 on 1 victim vp run -c './publish && cat files/list'
expect 0 frame
