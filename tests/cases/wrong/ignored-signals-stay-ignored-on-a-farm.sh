# A script ignores SIGHUP, as nohup does. So do its programs, on whichever machine they start. Control: plain Linux.
in_job 'beside placed last' <<'END'
#!/bin/sh
trap '' HUP
bash -c 'kill -HUP $$; echo beside'
bash -c 'for k in 1 2 3 4; do sh -c "kill -HUP \$\$" & wait $! || exit; done; echo placed' &
wait
exec bash -c 'kill -HUP $$; echo last'
END
