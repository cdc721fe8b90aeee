# clients-6100: a retried job's report loses what a frame wrote on descriptor 3

Found by an independent test of the clients.

With `vp run --retry 1 shot >report`, what a finished `need -o` wrote to the report through another descriptor, as after `exec 3>&1 >>log 2>&1`, is lost in the next attempt, and the job gives 0.

**Cause.** `writes_clients_file` (`src/shell/deed.cc:110`) looks only at stdout, stderr and `--log`, and `find_side_files` passes over the job's own streams. So the frame gets a receipt, and the client still cuts the file back.

**Fix.** The client's file counts on any descriptor.

**Test.** `retried-jobs-report-keeps-what-a-frame-wrote-on-descriptor-3`.
