# Under nohup a job ignores SIGHUP.
cluster 1
try job 20 nohup $(either 'vp run' '') sh -c 'kill -HUP $$; echo alive'
expect 0 alive
