# `make -j` builds a program, and builds it again after its header has changed.
on_nfs 'make=0 sum=4 make=0 sum=8' <<'EOF'
#!/bin/bash
mkdir obj
echo '#define N 1' >n.h
for i in 1 2 3 4; do printf '#include "n.h"\nint f%d(void) { return N; }\n' $i >f$i.c; done
echo 'int f1(), f2(), f3(), f4(); int main() { return f1() + f2() + f3() + f4(); }' >main.c
printf 'sum: $(patsubst %%.c,obj/%%.o,$(wildcard *.c))\n\tcc -o $@ $^\nobj/%%.o: %%.c n.h\n\tcc -c -o $@ $<\n' >Makefile
make -sj5; echo "make=$?"; ./sum; echo "sum=$?"
echo '#define N 2' >n.h
make -sj5; echo "make=$?"; ./sum; echo "sum=$?"
EOF

on_nfs 'make=0 make=0 old new' <<'EOF'
#!/bin/bash
printf 'movie: 1.exr 2.exr\n\tcat $^ >$@\n%%.exr: %%.scene\n\tneed -t far cp $< $@\n' >Makefile
echo old | tee 1.scene >2.scene
make -sj2; echo "make=$?"
sleep 4
echo new >2.scene
make -sj2; echo "make=$?"
cat movie
EOF
