# ops-563: a drain moved a script to a node where it could use no file

Its user was at `user_agents` there. The drain gave 0, and the script ended with 75 at its next use of a file.

**Found by** an independent test of the operator's tools.

**Cause.** A shell asks for its job's agent only when it first needs one.

**Fix.** A node refuses the move of a shell whose job could not have an agent there now. The drain then tries other nodes, or names the script. The case is `drain-fails-no-script-for-its-users-agents-on-the-next-node`.

**Cost.** At that limit, a script that would have used no file is refused too. Nothing is reserved, so the user's other jobs can still take the last agent after the move, as they can on any node.
