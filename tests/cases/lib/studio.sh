# A studio's shots, on a file server that is reached by the network. A case reads this file itself.
. lib/served_by_network.sh
declare -A job_of artist_of=([vsh]=victim [bash]=attacker [python]=victim [make]=attacker)

# studio MACHINES ROW_MS: a picture has six rows, each marked by the run that wrote it. As with OpenEXR, its table is filled in last.
studio() {
	machines "$1"
	networked_file_server $(seq "$1")
	mark 1 /mnt/files
	await works "$(seq -s, "$1")"
	build server/render <<-END
		#include <fcntl.h>
		#include <stdio.h>
		#include <sys/random.h>
		#include <unistd.h>
		int main(int count, char** words) {
		  unsigned run;
		  const int picture = open(words[1], O_WRONLY | O_CREAT | O_TRUNC, 0644);
		  if (getrandom(&run, sizeof run, 0) < 0 || dprintf(1, "rendering %s\n", words[1]) < 0 || dprintf(picture, "-------- table\n") < 0) return 1;
		  for (int row = 0; row < 6; ++row, usleep($2 * 1000))
		    if (dprintf(picture, "%08x %d\n", run, row) < 0) return 1;
		  return lseek(picture, 0, SEEK_SET) < 0 || dprintf(picture, "%08x", run) < 0 || close(picture) < 0;
		}
	END
}

# Each of these renders $FRAMES pictures, and then joins them in a composite. The one in bash leaves retries to its job.
vsh_shot() {
	cat <<-'END'
		for f in $(seq $FRAMES); do need --retry 9 --name beauty.$f -i scene -o out/$f --log logs/$f ../render out/$f & done
		wait
		need --retry 9 -i out -o comp sh -c 'cat out/* >comp'
	END
}
bash_shot() {
	cat <<-'END'
		#!/bin/bash
		seq $FRAMES >list
		while read -r f; do need -i scene -o "out/$f" ../render "out/$f" >>"logs/$f" 2>&1 & done <list
		wait
		need -i out -o comp sh -c 'cat out/* >comp'
	END
}
python_shot() {
	cat <<-'END'
		#!/usr/bin/python3
		import concurrent.futures, os, subprocess
		def need(*words):
		    subprocess.run(["need", "--retry", "9", "--evict", "TERM:1", *words], check=True)
		def render(f):
		    need("-i", "scene", "-o", f"out/{f}", "--log", f"logs/{f}", "../render", f"out/{f}")
		with concurrent.futures.ThreadPoolExecutor(12) as pool:
		    list(pool.map(render, range(1, int(os.environ["FRAMES"]) + 1)))
		need("-i", "out", "-o", "comp", "sh", "-c", "cat out/* >comp")
	END
}
make_shot() {
	cat <<-'END'
		#!/usr/bin/make -sf
		MAKEFLAGS += -j12
		frames = $(shell seq $(FRAMES))
		.PHONY: all $(frames)
		all: $(frames); need --retry 9 -i out -o comp sh -c 'cat out/* >comp'
		$(frames):; need --retry 9 -i scene -o out/$@ --log logs/$@ ../render out/$@
	END
}

# submit SHOT MACHINE: a shot's name is its kind, and perhaps a dash and more. It has $frames frames.
submit() {
	install -dm777 "server/$1" "server/$1"/{out,logs}
	"${1%-*}_shot" | install /dev/stdin "server/$1/shot"
	echo scene >"server/$1/scene"
	job_of[$1]=$(on "$2" env -C "files/$1" FRAMES="$frames" "${artist_of[${1%-*}]}" vp run --detach --retry 50 --name "$1" --output log ./shot)
}

# cut_off MACHINE SECONDS: from the farm and the file server. Several may be so at once.
cut_off() {
	nft "add table bridge cut$1; add chain bridge cut$1 across { type filter hook prerouting priority 0; iifname port$1 drop; }
		add chain bridge cut$1 towards { type filter hook postrouting priority 0; oifname port$1 drop; }"
	sleep "$2"
	nft delete table bridge "cut$1"
}

gives_0() {
	follow "$1" 90 'ls server/*/out | wc -l; cat server/*/log; du -sb server' on 1 "${artist_of[${1%-*}]}" vp wait "${job_of[$1]}"
	[ "$status" = 0 ] || fail "$seen: $(tail -n 3 "server/$1/log")"
}

# is_whole SHOT WHEN: each picture is all of one run, and the composite is of just those.
is_whole() {
	local complaint
	complaint=$(python3 - "server/$1" "$frames" <<-'END'
		import pathlib, sys
		shot, whole = pathlib.Path(sys.argv[1]), ""
		for frame in sorted(map(str, range(1, int(sys.argv[2]) + 1))):
		    file = shot / "out" / frame
		    picture = file.read_text() if file.exists() else ""
		    if picture != "".join(f"{picture[:8]} {row}\n" for row in ("table", *range(6))):
		        sys.exit(print(f"picture {frame} is {picture!r}"))
		    whole += picture
		if not (shot / "comp").exists() or (shot / "comp").read_text() != whole:
		    print("its composite is not of its pictures")
	END
	)
	[ -z "$complaint" ] || fail "$1 gave 0, and $2 $complaint"
}

# all_are_back COUNT: every machine has its node and its file server again, and has had time to send what it had kept.
all_are_back() {
	local n
	within 60 all_up "$1" || fail "some machines are not back: $(on 1 vp nodes)"
	for n in $(seq "$1"); do
		try reach 60 on "$n" sh -c "echo $n >files/back$n && sync files/back$n"
		expect 0 ''
	done
	sleep 3
}
