# moves-51: a timerfd's expiry can be lost in a move

A user sees: a program waits for ever for a timerfd that expired just as it was moved, if the machine's timer interrupt was over 2 ms late.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

It has not been seen with a real interrupt. Between its time and the interrupt that counts it, a timerfd reads as disarmed with no ticks. The source reads such a timer again after 2 ms, so an expiry is lost only if the interrupt is later than that, as it may be in a virtual machine.

**Still open.** Nothing that a program's user may ask of Linux tells a late timer from one whose expiry has been read: `timerfd_gettime` and `/proc` give zero for both, and `/proc/timer_list` is root's. Trapping `timerfd_settime` would give the timer's time, but not whether the program had read it. Refusing every timer that reads so would keep most event loops in place. Reading it again just before the commit would only lengthen the 2 ms. No fix was built. This is also K8. Test: `timer-whose-interrupt-is-late-expires-after-a-move`, in which another process stands in for the interrupt.
