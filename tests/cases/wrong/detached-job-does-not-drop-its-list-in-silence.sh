# `vp run --detach ./shot <frames` renders the frames in that list, as it would under nohup, or it fails.
# It does not find the list empty and succeed.
cluster 1
seq 3 >frames
try submit 10 sh -c "vp run $(either --detach '') -c 'while read -r frame; do : >\$frame.exr; done' <frames"
if [ "$status" = 0 ]; then trigger try shot 10 vp wait "$output"; fi
output=$(find . -name '*.exr' | wc -l) seen+=", with $output frames of 3"
expect_or_failure 3
