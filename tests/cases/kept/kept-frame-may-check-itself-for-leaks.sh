# A kept frame is a plain Linux process tree. This renderer is built with
# AddressSanitizer, whose check for leaks traces the program's own threads at its exit. Control: the farm is one machine.
gcc -fsanitize=address -o render -x c - <<<'int main(void) { return 0; }'
./render
if control; then
	cluster 3
	try shot 30 vp run need --keep --retry 0 ./render
else
	machines 3
	try shot 30 on 1 vp run need --keep --retry 0 ./render
fi
expect 0 ''
