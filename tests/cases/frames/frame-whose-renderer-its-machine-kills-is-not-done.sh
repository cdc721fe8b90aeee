# A renderer behind a filter gets SIGKILL from its machine, as when that is out of memory. Its wrapper gives 0, and the need has failed.
# In the control the renderer finishes.
cluster 2
install /dev/stdin render <<'END'
#!/bin/bash
echo half >1.exr
until [ -e go ]; do sleep 0.1; done
END
start shot vp run need -o 1.exr sh -c './render | cat'
await test -s 1.exr
if control; then touch go; else kill -KILL "$(pgrep -of '^/bin/bash ./render')"; fi
finish shot 30
expect "$(either 1 0)" ''
