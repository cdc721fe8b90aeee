# A mock licence server on machine 9, called lic1, and a renderer that uses it. No real one is imitated beyond this: a seat
# lasts as long as its connection, and a client connects again when a heartbeat fails.

# licence_farm SEATS: three machines that may cut port 5053. The server also has 5054 and 5055. It logs to licences.out.
licence_farm() {
	printf '127.0.0.1 localhost\n198.18.0.9 lic1\n' >hosts
	{ grep -v '^hosts:' /etc/nsswitch.conf && echo 'hosts: files'; } >nsswitch.conf
	mount --bind hosts /etc/hosts
	mount --bind nsswitch.conf /etc/nsswitch.conf
	plan="--reconnects lic1:5053 ${plan:-}" machines 3
	machine 9
	cat >licences.py <<-'END'
		import socket, sys, threading
		seats = threading.Semaphore(int(sys.argv[1]))
		def say(*words): sys.stdout.write(" ".join(words) + "\n")
		def serve(client, address):
		    with client:
		        if not seats.acquire(blocking=False):
		            return say("denied", address[0])
		        say("out", address[0])
		        try:
		            client.sendall(b"granted\n")
		            for line in client.makefile("rb"):
		                client.sendall(line)
		        except OSError:
		            pass
		        seats.release()
		        say("in", address[0])
		def listen(door):
		    while True:
		        threading.Thread(target=serve, args=door.accept()).start()
		for port in (5053, 5054, 5055):
		    threading.Thread(target=listen, args=[socket.create_server(("198.18.0.9", port))]).start()
		say("ready")
	END
	# It asks again as soon as its connection is lost, and gives up if it is denied.
	cat >render.py <<-'END'
		import os, select, socket, sys
		port, ballast = int(sys.argv[1]), b"x" * (int(sys.argv[2]) << 20)
		while not os.path.exists("go"):
		    with socket.create_connection(("lic1", port)) as server:
		        if server.recv(99) != b"granted\n":
		            sys.exit("no licence")
		        print("licensed on", os.uname().nodename, flush=True)
		        while not os.path.exists("go") and not select.select([server], [], [], 0.1)[0]:
		            pass
	END
	start licences on 9 python3 -u licences.py "$1"
	await said licences ready
}

pid_of_python() { on 1 vp ps --json | jq '.[] | select(.command | test("^python3")).pid'; }
