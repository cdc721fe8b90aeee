# Under a default need, a program has the argv[0] and the environment that it was given, in each attempt. So have its children.
cluster 2
build show <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int main(int, char** words) {
  const char* attempt = getenv("VP_ATTEMPT");
  if (attempt != NULL && strcmp(attempt, "1") == 0) return 1;
  printf("%s\n", words[0]);
  fflush(stdout);
  return system("! env | grep dragon") != 0;
}
END
printf '#!/bin/sh\necho "$0"\n' | install /dev/stdin script
try shot 15 vp run --need "$(either show other): --retry 1 --on fail" --need 'script: -c 1' \
	bash -ec '(exec -a dragon ./show); (exec -a dragon ./script); :'
expect 0 "dragon $PWD/script"
