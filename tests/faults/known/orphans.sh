(setsid sleep 1 &)
({ sleep 1.2; echo late; } &)
