# A wrapper gives a frame a pseudo-terminal, so that it prints line by line and its log is whole even if it crashes.
# Under a `need` for another kind of node it still has that terminal. The control's need runs beside its script.
plan='--tag 1=near --tag 2-3=far' machines 3
build render <<'END'
#include <signal.h>
#include <stdio.h>
int main(void) { puts("last words"); raise(SIGKILL); }
END
cat >shot <<'END'
#!/bin/bash
script -qc "need -t $1 sh -c 'test -t 1 && echo terminal || echo no terminal'" /dev/null | tr -d '\r'
script -qc "exec need -t $1 ./render" /dev/null | tr -d '\r'
END
chmod +x shot
try shot 30 on 1 vp run ./shot "$(either far near)"
expect 0 'terminal last words'
