# A renderer finds each machine's own cache through a link of its own choosing. Its option --cache-size does not name that link, so frames spread.
# Control: another option.
machines 3
for n in 1 2 3; do on $n mkdir /tmp/cache; done
ln -s /tmp/cache cache
printf '#!/usr/bin/python3\nimport os, socket, time\ntime.sleep(1); os.path.isdir("cache"); print(socket.gethostname())\n' >render
chmod +x render
try shot 30 on 1 vp run -c "for n in 1 2 3 4 5 6; do ./render --$(either cache tile)-size=5 & done; wait"
[[ $status = 0 && $(sort -u shot.out | wc -l) -ge 2 ]] || fail "$seen"
