# A kept frame asks for a plug-in by a 32-bit call, on a machine that lacks it. It must not render without it and give 0.
# Control: that machine has it.
plan='--cores 1 --tag 2=far' machines 2
mkdir opt
for n in 1 2; do on $n mount -t tmpfs tmpfs opt; done
on 1 touch opt/glow
control && on 2 touch opt/glow
build render <<'END'
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
int main() {
  char* path = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
  int result = 33; /* access */
  __asm__ volatile("int $0x80" : "+a"(result) : "b"(strcpy(path, "/mnt/opt/glow")), "c"(0) : "memory");
  puts(result == 0 ? "glow" : "plain");
}
END
[ "$(on 1 ./render)" = glow ] || exit 0 # This kernel takes no such calls.
sleep 2 # What has changed since a job began is not compared.
try job 30 on 1 vp run --place here need --keep --retry 0 -t far ./render
expect_or_failure glow glow
! control || expect 0 glow
