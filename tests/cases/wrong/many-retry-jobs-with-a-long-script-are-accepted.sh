# A user submits 100 shots with --retry, each from a generated script of 400 KB. All are accepted. The control's script is short.
cluster 3
{
	echo 'exec sleep 100'
	head -c "$(either 300000 300)" /dev/urandom | base64 | sed 's/^/#/'
} >shot
for n in {1..100}; do
	vp run --detach --retry 1 --output /dev/null shot >/dev/null 2>refusal || fail "job $n: $(cat refusal)"
done
