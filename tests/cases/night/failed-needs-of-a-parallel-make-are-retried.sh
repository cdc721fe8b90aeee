# Each recipe of `make -j` fails once under `need --retry 1 --on fail`, and reads nothing. All are tried again. Control: make runs one at a time.
plan='--cores 2' machines 4
printf 'all: a b c d e f\na b c d e f:\n\t@need --retry 1 --on fail sh -c "[ \\$$VP_ATTEMPT = 2 ] && echo made"\n' >Makefile
try job 30 on 1 vp run make "-j$(either 6 1)"
expect 0 'made made made made made made'
