# programs-100: a background dash missed Ctrl-C if it came during an exec

With `bash -c "sh -c 'exec sleep 600' & wait"`, Ctrl-C now and then left `sleep` running until the grace ended. The test `native_hosting` failed in that way by chance.
When Ctrl-C came within 8 ms of the shell's last output, it was missed in 7 of about 430 runs.

**Found by** a test that failed now and then.

A background dash is sent SIGINT, and SIGTERM follows unless its table of traps shows that it chose to ignore that. The table is not read while the process may be executing.
But that state ended when the exec's stop was reported, and the process was still taken for a dash until the stop had been handled. In between, the agent looked for the table in the new program,
found none, and gave it the benefit of the doubt.

The agent now also waits until that stop has been handled. The new program is then known to be in the background, and gets its SIGTERM. None of 2,900 runs missed it.

The test is `test_ctrl_c_ends_a_background_dash_that_is_in_the_middle_of_an_exec` in `tests/native/test_agent.py`, which holds the exec on a stalled mount. The fix costs nothing.
A lease on the program does not serve to hold the exec, since the agent's own stop ends that wait.
