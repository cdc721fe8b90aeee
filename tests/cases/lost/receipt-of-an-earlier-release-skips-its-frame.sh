# A picture has a receipt as every release since 0.3.0 has made them, and `vp resume` skips its frame. A receipt's name has its files' inodes
# and times, so none can be recorded and kept: this case makes one by the old rule. Control: without it, the frame is rendered again.
cat >receipt.py <<'PY'
import ctypes, os, sys
folder, farm = sys.argv[1:]

class Hash(ctypes.Structure):
    _fields_ = [("low", ctypes.c_uint64), ("high", ctypes.c_uint64)]
xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
xxh3.restype, xxh3.argtypes = Hash, [ctypes.c_char_p, ctypes.c_size_t]

def encode(value):
    if isinstance(value, int):
        return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode(value // 128)
    return encode(len(value)) + (value.encode() if isinstance(value, str) else b"".join(map(encode, value)))

def digest(*values):
    text = b"".join(map(encode, values))
    found = xxh3(text, len(text))
    return f"{found.high:016x}{found.low:016x}"

def stamp(path):
    file = os.stat(path)
    times = [part for ns in (file.st_mtime_ns, file.st_ctime_ns) for part in (ns // 10**9 * 2, ns % 10**9)]
    return digest(path, file.st_ino, file.st_size, *times)

command = digest("/mnt", ["sh", "-c", "echo rendered >picture"],
                 "PATH", ["/mnt/bin", "/usr/bin"], "PWD", "/mnt", "VP_CLUSTER", "/run/cluster", "VP_FARM", farm)
open(f"{folder}/{command}{stamp('scene')}{stamp('picture')}", "x").close()
PY
cluster 2
echo scene >scene
run() { env -i VP_CLUSTER="$VP_CLUSTER" PATH=/mnt/bin:/usr/bin vp run "$@"; }
job=$(run --detach --retry 0 need -i scene -o picture sh -c 'echo rendered >picture')
vp wait "$job"
echo earlier >picture
trigger python3 receipt.py /var/tmp/.vp-receipts-* "$(run -c 'echo "$VP_FARM"')"
try resumed 30 vp wait "$(vp resume "$job")"
expect 0 ""
try picture 5 cat picture
expect 0 "$(either earlier rendered)"
