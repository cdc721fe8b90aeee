# A pipeline has submitted a temporary script, once to run and once for an interpreter, and has removed it. Another user takes its name in
# that sticky folder. When the jobs' own user resumes them, that file is not run. A colleague's script, which was another's when it was
# submitted, is still read anew. Control: the user has put the file back.
cluster 2
victim sh -c 'echo true >temporary.sh'
attacker sh -c 'echo true >colleagues.sh'
for command in temporary.sh 'sh temporary.sh' colleagues.sh; do
	jobs+=("$(victim vp run --detach --output /dev/null $command)")
	vp wait "${jobs[-1]}"
done
rm temporary.sh
$(either attacker victim) sh -c 'echo "echo >>planted" >temporary.sh'
attacker sh -c 'echo ": >mended" >colleagues.sh'
for job in "${jobs[@]}"; do try resumed 20 victim sh -c "vp resume $job >/dev/null; vp wait $job"; done
expect 0 ''
[ -e mended ] || fail "the colleague's script was not read anew"
control || [ ! -e planted ] || fail "the stranger's file was run $(wc -l <planted) times"
