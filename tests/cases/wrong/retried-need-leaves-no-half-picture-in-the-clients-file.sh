# In `vp run need --retry 1 render >picture`, the file has nothing but the failed attempt's output. So it is cut back, as
# when the script makes that redirection.
cluster 1
install /dev/stdin render <<'END'
#!/bin/sh
echo top
[ "$VP_ATTEMPT" != 1 ] && echo bottom
END
try shot 20 sh -c "vp run -c 'need --retry 1 --on fail ./render $(either "' >picture" ">picture'")"
output=$(paste -sd' ' picture) seen+=", and the picture is '$output'"
expect 0 'top bottom'
