# `vp run` has a pipe that is open and silent on stdin, as under ssh. A `need -o` "gets no stdin", so a renderer that asks for a key
# must find none, or be ended. The control's pipe is at its end.
cluster 1
try job 10 bash -c "exec vp run -c 'need -o picture sh -c \"read key; echo done; : >picture\"' < <(sleep $(either 600 0))"
expect_or_failure 'done' 'read its stdin, which it does not get'
