# With `vp run shot >results`, three frames each print records of up to 8,000 bytes, one write each. In a regular file, none is torn.
# Control: the shot opens the file itself.
cluster 4
cat >frame <<'END'
#!/usr/bin/python3
import os, random, sys
for _ in range(3000): os.write(1, sys.argv[1].encode() * random.randrange(4000, 8000) + b"\n")
END
chmod +x frame
echo './frame a & ./frame b & ./frame c & wait' >shot
try job 25 sh -c "$(either 'vp run shot >results' "vp run -c 'vsh shot >results'")"
expect 0 ""
torn=$(LC_ALL=C grep -cvE '^(a+|b+|c+)$' results) || true
[ "$torn" = 0 ] || fail "$torn of 9000 records are torn"
