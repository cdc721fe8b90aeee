# In `vp run need --retry 1 render >picture`, the file has nothing but the failed attempt's output. So it is cut back, as
# when the script makes that redirection, or else the job fails.
vp cluster up --nodes 1 --cores 2 >/dev/null
install /dev/stdin render <<'END'
#!/bin/sh
echo top
[ "$VP_ATTEMPT" != 1 ] && echo bottom
END
try shot 20 sh -c "vp run -c 'need --retry 1 --on fail ./render $(either "' >picture" ">picture'")"
output=$(paste -sd' ' picture) seen+=", and the picture is '$output'"
expect_or_failure 'top bottom' '/picture holds the output of .* its streams cannot be put back'
[[ $output = *bottom ]] || fail "it was not tried again: $seen"

# Frames that run side by side make a log of it, and so does stderr.
try shot 20 sh -c "vp run -c 'need -c 1 --retry 1 sleep 1000 & need --retry 1 --on fail ./render; kill \$!' >log"
expect 0 ''
try shot 20 sh -c 'vp run need --retry 1 --on fail ./render >log 2>&1'
expect 0 ''
