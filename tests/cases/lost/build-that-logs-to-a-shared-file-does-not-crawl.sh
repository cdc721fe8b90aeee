# `make >log`, where the recipe prints 100,000 lines, one write each, takes a few seconds. Control: `>>log`.
machines 2
caching='' file_server 1 2
printf 'all:\n\t@seq 100000 | grep --line-buffered .\n' >Makefile
try job 15 on 1 vp run -c "make $(either '>' '>>')files/log && wc -l <files/log"
seen+=", and has logged $(wc -l <server/log) lines"
expect 0 100000
