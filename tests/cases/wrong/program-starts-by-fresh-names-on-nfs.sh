# A script's interpreter is found afresh, and a shell stays in its folder when a far child renames that.
on_nfs 'one two' sh bash <<'END'
mkdir v1 v2; printf '#!/bin/dash\necho one\n' >v1/i; printf '#!/bin/dash\necho two\n' >v2/i; ln -s v1 cur
mkdir bin; echo "#!$PWD/cur/i" >bin/s; chmod +x bin/s v?/i
need -t second bin/s; ln -sfn v2 cur; need -t second bin/s
END

on_nfs 'old old new' sh bash <<'END'
top=$PWD
mkdir -p a/out; cd a/out; [ -e x ]; [ -e "$top/a/out/x" ]
need -t far sh -c "echo old >x; cd $top/a; mv out kept; mkdir out; echo new >out/x"
read -r line <x; echo $line; cat x "$top/a/out/x"
END

on_nfs 'old b/out' bash <<'END'
top=$PWD
mkdir -p a/out; cd a/out; need true
need -t far sh -c "echo old >x; cd $top; mv a c; mkdir -p a/out; echo new >a/out/x"
need cat x
need -t far mv "$top/c" "$top/b"
here=$(/bin/pwd -P); echo "${here#"$top/"}"
END
