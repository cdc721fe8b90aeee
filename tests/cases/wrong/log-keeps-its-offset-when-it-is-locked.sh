# A frame opens a table for appending, which a process on another machine has open too. It takes a record lock, and asks
# where it is, to learn whether the table needs a heading.
machines 2
echo heading >table
cat >frame.py <<'END'
import fcntl
with open("table", "a+") as table:
    fcntl.lockf(table, fcntl.LOCK_EX)
    print(table.tell(), len(table.read()))
END
try shot 30 on 1 vp run --place here -c "exec 3>>table; (exec 3>&-; migrate $(either 2 1); exec python3 frame.py)"
expect 0 "8 0"
