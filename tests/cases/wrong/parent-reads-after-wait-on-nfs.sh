# A parent looks at a folder, waits for a child on another machine that changes it, and looks again.
on_nfs 'created=new glob=b/x ls=x rewritten=new replaced=new removed=1 empty=0 backed-up=new held-open=new' <<'EOF'
#!/bin/bash
far() { need -t far sh -c "$1"; }
mkdir a b c d e f g h i
echo old | tee d/x e/x f/x g/x h/x >i/x
sleep 1

[ -e a/x ];       far 'echo new >a/x';                 echo "created=$(cat a/x)"
: b/*;            far 'echo new >b/x';                 echo glob=$(echo b/*)
ls c;             far 'echo new >c/x';                 echo "ls=$(ls c)"
: $(<d/x);        far 'echo new >d/x';                 echo "rewritten=$(<d/x)"
: $(<e/x);        far 'echo new >e/y; mv e/y e/x';     echo "replaced=$(<e/x)"
[ -e f/x ];       far 'rm f/x';                        [ -e f/x ]; echo "removed=$?"
: >g/x;           far 'echo new >g/x';                 [ -s g/x ]; echo "empty=$?"
: $(<h/x);        far 'mv h/x h/x.bak; echo new >h/x'; echo "backed-up=$(<h/x)"
exec 3<i/x; read -ru3; far 'echo new >>i/x';           read -ru3; echo "held-open=$REPLY"
EOF
