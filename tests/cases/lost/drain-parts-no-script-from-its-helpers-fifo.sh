# A shot's helper makes a FIFO and reads it. The operator drains their node with --wait, which waits for the helper.
# The script can still write to the FIFO, and the job is not ended. Control: there is no drain.
machines 4
start shot on 4 vp run --place here -c '(mkfifo feed; cat feed) & sleep 1; touch begun; sleep 3; echo picture >feed; wait'
await test -e begun
trigger start drain on 1 vp drain --wait 4
finish shot 20
expect 0 picture
