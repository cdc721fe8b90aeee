# A launcher makes a session keyring with a key in it, and executes `need`. The frame has that key. Control: it executes the frame itself.
build launcher lib/keyring.c
cluster 1
try job 20 vp run ./launcher $(either need '') ./launcher
expect 0 key
