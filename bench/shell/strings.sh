i=0 total=0
while [ $((i += 1)) -le 200000 ]; do
	path="/show/sequence/shot_$i/frame.$i.exr"
	file=${path##*/} folder=${path%/*}
	IFS=/
	set -- $folder
	unset IFS
	case ${file%%.*} in fr[a-z]*) total=$((total + ${#file} + $#)) ;; esac
done
echo "$total"
