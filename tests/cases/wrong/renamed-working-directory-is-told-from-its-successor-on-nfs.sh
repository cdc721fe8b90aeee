# A parent's working directory pins its entry, and those of the folders above it.
on_nfs 'here=old there=new' <<'END'
#!/bin/bash
top=$PWD
mkdir -p a/out; cd a/out; [ -e x ]; [ -e "$top/a/out/x" ]
need -t far sh -c "echo old >x; cd $top/a; mv out kept; mkdir out; echo new >out/x"
echo "here=$(<x) there=$(<"$top/a/out/x")"
END
