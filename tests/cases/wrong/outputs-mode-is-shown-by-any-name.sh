# A program works out a new mode for its redirected output from the present one, which it reads through a link, by another descriptor, or
# just after a change by the file's own name. The output is the client's file, and then another node's. Control: plain Linux.
cluster 2
ln -s /dev/stdout link
cat >change <<'END'
chmod g+w link && chmod o+x /proc/$$/fd/1 && stat -c %a "$1" >>modes
chmod 400 "$1" && chmod u+x /dev/stdout && stat -c %a "$1" >>modes
chmod 640 "$1" && python3 -c 'import os; fd = os.dup(1); os.fchmod(fd, os.fstat(fd).st_mode & 0o777 | 0o100)' && stat -c %a "$1" >>modes
END
try near 30 sh -c "$(either 'vp run' '') dash change one >one"
expect 0 ""
try far 30 $(either 'env VP_NODE=1 vp run --place here' sh) -c "($(either 'migrate 2;' '') exec dash change two) >two"
expect 0 ""
[ "$(echo $(cat modes))" = "665 500 740 665 500 740" ] || fail "the modes were $(echo $(cat modes))"
