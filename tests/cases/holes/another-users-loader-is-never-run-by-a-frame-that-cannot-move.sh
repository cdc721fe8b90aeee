# A program in a shared folder names a dynamic loader in /mnt/ssd, as unpacked tool kits do. A frame that cannot go home never
# runs what another user has put there on its machine. Control: the user has put the real one there.
machines_with_disks 2
echo 'int puts(const char*); int main(void) { return puts("genuine") < 0; }' | gcc -x c -o tool -Wl,--dynamic-linker=/mnt/ssd/loader -
gcc -x c -o planted -nostdlib -static-pie - <<'END'
void _start(void) {
	long result;
	__asm__ volatile("syscall" : "=a"(result) : "a"(1), "D"(1), "S"("planted\n"), "d"(8) : "rcx", "r11", "memory");
	__asm__ volatile("syscall" : : "a"(231), "D"(0));
}
END
real=/lib64/ld-linux-x86-64.so.2
on 1 victim cp $real /mnt/ssd/loader
on 2 $(either attacker victim) cp "$(either planted $real)" /mnt/ssd/loader
cores=$(on 1 vp nodes --json | jq "[.[].cores] | min | floor")
for shell in "$(command -v vsh)" /bin/dash; do
	rm -f on-*
	printf '#!%s\n: >on-$(hostname)\nuntil [ -e on-render1 -a -e on-render2 ]; do sleep 0.05; done\n./tool\n' "$shell" >frame
	chmod +x frame
	try shot 30 on 1 victim vp run -c "need -c $cores ./frame & one=\$!; need -c $cores ./frame && wait \$one"
	! said shot planted || fail "in $shell: $seen"
	expect 0 'genuine genuine'
done
