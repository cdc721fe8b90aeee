# `seq 3 | vp run --detach ./shot` renders the frames in that list, as it would under nohup, or it fails.
cluster 1
try submit 10 sh -c "seq 3 | vp run $(either --detach '') -c 'while read -r frame; do : >\$frame.exr; done'"
if [ "$status" = 0 ]; then trigger try shot 10 vp wait "$output"; fi
output=$(find . -name '*.exr' | wc -l) seen+=", with $output frames of 3"
expect_or_failure 3 '[-]-input -'
