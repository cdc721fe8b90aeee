# Every coordinator stalls for longer than a lease, while a frame has unsent bytes. Its machine gets them to the server, and then lets its
# other programs use that. Afterwards the frame finishes its picture. Control: nothing stalls.
. lib/served_by_network.sh
plan='--cores 1 --tag 4=render' machines 4
networked_file_server 1 2 3 4
write_renderer
sed -i 's/time.sleep(.*/while not os.path.exists("\/mnt\/go"): time.sleep(0.1)/' server/render
start shot on 1 env -C files vp run --place here -c 'need -t render ./render'
await test -e server/begun
await has_gate 4
coordinators=$(for n in 1 2 3; do daemon_of $n; done)
trigger kill -STOP $coordinators
sleep 5
try artist 10 on 4 sh -c 'echo mine >files/own'
kill -CONT $coordinators
expect 0 ''
touch go
finish shot 30
expect 0 ''
is_picture_whole || fail "the job gave 0, and its picture is '$(paste -sd' ' server/1.exr)'"
