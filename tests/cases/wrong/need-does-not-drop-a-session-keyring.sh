# A launcher makes a session keyring with a key in it, and executes `need` or `vsh`. The frame has that key, or is not run, and the job
# says why. Control: the launcher executes the frame itself.
build launcher lib/keyring.c
cluster 2
for shell in need 'vsh -c'; do
	try job 20 vp run ./launcher $(either "$shell" '') ./launcher
	expect_or_failure key 'keyrings'
done
