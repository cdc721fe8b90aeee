# A script opens a folder, with no lock on it, and each frame reads a file through that descriptor as it begins. They spread.
mkdir textures
echo wood >textures/floor
spreads <<'END'
#!/bin/bash
exec 9<textures
for i in {1..8}; do sh -c 'read -r texture </dev/fd/9/floor; . ./frame' & done
wait
END
