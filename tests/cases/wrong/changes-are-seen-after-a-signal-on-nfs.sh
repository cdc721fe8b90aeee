# A process that gets a signal sees what the sender changed before, though the sender has not ended.
on_nfs 'missed nothing' sh bash <<'EOF'
prepare
glance
trap 'look; kill $!' USR1
need -t second bash -c "./changes change; kill -USR1 $$; exec sleep 200" &
until wait; do :; done
EOF

# The sender has not even closed the file.
on_nfs checkpoint sh bash <<'EOF'
: >state
trap 'read -r line <state; echo "$line"; kill $!' USR1
need -t second python3 -Sc "import os, signal; os.write(os.open('state', os.O_WRONLY), b'checkpoint\n'); os.kill($$, signal.SIGUSR1); signal.pause()" &
until wait; do :; done
EOF
