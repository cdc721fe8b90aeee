# Under a real shell, with many small writes to the client, and a last line that must follow them.
bash -c 'for round in 1 2 3; do
  seq 60000 | cat | tr 1 2 | tail -n 400 | while read -r line; do echo "$round $line"; done
  sleep 0.2
done' | cksum
bash -c 'for round in 1 2 3; do seq 30000; for i in $(seq 300); do echo "$i"; done; sleep 0.2; done'
echo end
