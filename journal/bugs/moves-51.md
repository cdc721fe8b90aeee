# moves-51: a timerfd's expiry can be lost in a move

A user sees: a program waits for ever for a timerfd that expired just as it was moved, if the machine's timer interrupt was over 2 ms late.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

It has not been seen with a real interrupt. Between its time and the interrupt that counts it, a timerfd reads as disarmed with no ticks. The source reads such a timer again after 2 ms, so an expiry is lost only if the interrupt is later than that, as it may be in a virtual machine.

Nothing that a program's user may ask of Linux tells a late timer from one whose expiry has been read: `timerfd_gettime` and `/proc` give zero for both, and `/proc/timer_list` is root's. Trapping `timerfd_settime` would give the timer's time, but not whether the program had read it. Refusing every timer that reads so would keep most event loops in place. Reading it again just before the commit would only lengthen the 2 ms. This is also K8.

**Mended, by waiting for the interrupt itself and not for a time.** A timer stays with the processor that armed it, and that processor's interrupt counts every timer that is due. So the agent sleeps for 100 µs on each processor, on up to 16 threads
(`os::await_timer_interrupts`). Each sleep is ended by an interrupt that has also counted any earlier timer there, however late it came. Then the timerfd is read again.
Under `nohz_full` a timer is handed to another processor. If the agent's cpuset keeps it from some, the move is refused.

Test: `timer-whose-interrupt-is-late-expires-after-a-move`. In its first form a stranger counted the expiry a second into the move, while every processor went on taking its interrupts, which no kernel does. Now the stranger also holds a processor until then.
