file=$(mktemp -p .)
echo 0 >"$file.count"
for _ in 1 2 3 4; do
	(flock 9; read -r n <"$file.count"; sleep 0.1; echo $((n + 1)) >"$file.count") 9>"$file" &
done
wait
cat "$file.count"
rm "$file" "$file.count"
