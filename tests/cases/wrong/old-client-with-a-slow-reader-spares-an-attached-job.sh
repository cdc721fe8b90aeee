# `vp run ... | less` still has output to write when `vp attach` takes its job over. Ctrl-Z and Ctrl-\ in the first terminal
# then do not reach the job. Control: the first client's output is being read.
cluster 4
mkfifo pager
start reader sh -c "exec $(either 'sleep 100' 'cat') <pager >/dev/null"
start old sh -c 'exec "$@" >pager' sh vp run -c 'echo $$ >id; seq 20000; : >written; until [ -e over ]; do sleep 0.1; done; echo done'
await test -s id
await test -e written
start new vp attach "$(cat id)"
await grep -q 'another client' old.err
sleep 1
set +m # Or this shell would leave its loops when the client stops.
signal QUIT old
signal TSTP old
sleep 3
touch over
finish new 10
[[ $status = 0 && $output = *done ]] || fail "$seen"
