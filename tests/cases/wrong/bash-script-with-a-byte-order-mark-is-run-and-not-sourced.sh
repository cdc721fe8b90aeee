# A bash script that was saved with a byte-order mark, and calls main unless it is being sourced, does its work.
# The control has no mark.
cluster 1
trigger printf '\xef\xbb\xbf' >shot
cat >>shot <<'END'
#!/bin/bash -u
main() { echo rendered; }
(return 0 2>/dev/null) || main
END
chmod +x shot
try job 10 vp run shot
expect 0 rendered
