for _ in 1 2 3; do seq 200000; sleep 0.3; done | tr 1 2 | md5sum
seq 20 | xargs -P 5 -n 1 sh -c 'sleep 0.2; echo $0' | sort -n | cksum
