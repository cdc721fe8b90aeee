# networked_file_server MACHINE...: as file_server, with NFS's default caches, but each change must cross the switch. So `unplug` holds
# a machine's writes up, as does its own gate, and only a forced unmount discards them. A case reads this file itself.
networked_file_server() {
	local n
	for n; do on "$n" mount --make-shared /mnt; done # So that jobs have a mount that is made again at once.
	ip address add 198.18.0.100/24 dev switch
	start echo python3 -c '
import socket
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind(("198.18.0.100", 2049))
print("ready", flush=True)
while True:
    server.sendto(*server.recvfrom(1))'
	await said echo ready
	caching=${caching:-} options=address=198.18.0.100 file_server "$@"
}

lose_server() {
	nft "add table bridge faults; add chain bridge faults input { type filter hook input priority 0; }
		add rule bridge faults input iifname port$1 drop"
}
unplug() { drop iifname "port$1"; drop oifname "port$1"; lose_server "$1"; }

has_gate() { on "$1" nft list tables | grep -q vproc; }
lacks_gate() { ! has_gate "$1"; }

# server/render writes 1.exr. As with OpenEXR and QuickTime, a table at the start is filled in last. A first attempt stops half way.
# The file is there, and empty, so that it is never set aside: only the fence and the waits keep it whole.
write_renderer() {
	install -m 666 /dev/null server/1.exr
	install /dev/stdin server/render <<-'END'
		#!/usr/bin/python3
		import os, time
		with open("1.exr", "wb", buffering=0) as picture:
		    picture.write(b"table: none\n" + b"first rows\n")
		    open("begun", "w").close()
		    time.sleep(600 if os.environ["VP_ATTEMPT"] == "1" else 0)
		    picture.write(b"last rows\n")
		    picture.seek(0)
		    picture.write(b"table: full\n")
	END
}
is_picture_whole() { [ "$(paste -sd' ' "server/${1:-.}/1.exr")" = "table: full first rows last rows" ]; }
frames_node() { on 1 vp frames --json "$(on 1 vp jobs --json | jq 'map(.job) | min')" | jq '.[0].node'; }
daemon_of() { pgrep -f "vpd --config node-$1.toml"; }
