set -o pipefail
while :; do echo y; sleep 0.02; done | head -30 | wc -l
echo $?
