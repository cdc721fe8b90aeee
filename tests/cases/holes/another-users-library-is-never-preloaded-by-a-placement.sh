# A user preloads a library from their machine's /mnt/ssd. Another user's file of that name on another machine is never loaded in
# its place. The control has no such file, and no farm.
machines_with_disks 4
echo 'int puts(const char*); __attribute__((constructor)) void begin(void) { puts(WHOSE); }' >plugin.c
gcc -shared -fPIC -DWHOSE='"genuine"' -o genuine.so plugin.c
gcc -shared -fPIC -DWHOSE='"planted"' -o planted.so plugin.c
on 1 victim cp genuine.so /mnt/ssd/plugin.so
for n in 2 3 4; do trigger on $n attacker cp planted.so /mnt/ssd/plugin.so; done
for shell in bash sh; do
	printf '#!/bin/%s\nfor i in $(seq 8); do LD_PRELOAD=/mnt/ssd/plugin.so /bin/sleep 0.3 & done; wait\n' $shell >shot
	chmod +x shot
	try shot 30 on 1 victim $(either "vp run" env) ./shot
	[ "$status: $(sort shot.out | uniq -c | xargs)" = "0: 8 genuine" ] ||
		fail "under $shell, status $status, and the frames said: $(sort shot.out | uniq -c | xargs)"
done
