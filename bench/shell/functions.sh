add() {
	local left="$1" right="$2"
	case $left in *7) return 1 ;; esac
	sum=$((left + right))
}
i=0 sum=0
while [ $((i += 1)) -le 400000 ]; do add "$i" "$sum" || :; done
echo "$sum"
