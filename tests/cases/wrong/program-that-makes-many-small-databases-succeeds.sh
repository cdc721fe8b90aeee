# A program that locks thousands of temporary files, one after another, as a test suite does, ends with status 0.
# Time limit: 180 s
in_job done 120 <<'END'
#!/usr/bin/python3
import fcntl, os, sqlite3, tempfile
with tempfile.TemporaryDirectory() as folder:
    for n in range(4200):
        with open(f"{folder}/{n}", "w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            fcntl.lockf(file, fcntl.LOCK_EX, 1, 0x40000001)  # As SQLite does.
        os.unlink(file.name)
print("done")
END
