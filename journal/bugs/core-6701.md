# core-6701: a crashed program does not end while signals keep coming

Found by an independent test of the fix for core-4000.

A program whose thread has crashed does not end while caught signals come faster than their handler runs.

**Cause.** Since 7970c4b2, `SignalGate::on_delivery` (`native/process/signal_gate.cc:493`) puts a fault off whenever a signal is overdue. It has no deadline, and counts signals that came after the fault.

**Fix.** The mend of [core-4000](core-4000.md) is undone.

**Test.** `crash-ends-a-program-though-signals-keep-coming`.
