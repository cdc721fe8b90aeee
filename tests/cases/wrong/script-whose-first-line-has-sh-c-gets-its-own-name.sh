# A script finds the interpreter that lies beside it with `#!/usr/bin/env -S sh -c '...'`, where $0 is the script's path.
# Control: plain Linux.
cluster 1
mkdir tools
ln -s "$(command -v python3)" tools/python
install /dev/stdin tools/shot <<'END'
#!/usr/bin/env -S sh -c 'exec "$(dirname "$0")/python" "$0" "$@"'
import sys
print("frame", *sys.argv[1:])
END
try shot 15 $(either 'vp run' '') tools/shot 7
expect 0 'frame 7'
