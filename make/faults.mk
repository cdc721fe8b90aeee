.PHONY: faults faults-farm faults-soak faults-rig faults-work faults-devices faults-autoscale faults-silent-origin faults-scripts faults-programs night

# For example: make faults FAULTS='--seed 7 --transport tls'. See docs/internals/checks.md.
faults: SIZE = default
# make faults-farm FARM=largest has 4,000 nodes, and FARM=farm 1,000.
FARM ?= farm
faults-farm: SIZE = $(FARM)
faults-soak: SIZE = soak
faults faults-farm faults-soak: faults-programs
	VP=$(abspath $(BUILD))/bin/vp python3 -B tests/faults/campaign.py run $(SIZE) --folder $(BUILD)/$@ $(FAULTS)

# For example: make faults-rig RIG=farm, or FAULTS='--faults 0' for the neighbours alone.
RIG ?= default
faults-rig: faults-programs
	VP=$(abspath $(BUILD))/bin/vp python3 -B tests/faults/on_rig.py $(RIG) --folder $(BUILD)/$@ $(FAULTS)

# For example: make night NIGHT='1 2 3 --machines 12'.
night: faults-programs
	VP=$(abspath $(BUILD))/bin/vp python3 -B bench/night.py $(NIGHT)
	VP=$(abspath $(BUILD))/bin/vp python3 -B bench/night.py --skips --mishaps script,worker,reclaim,stall-drain,stall-kill,blackout $(NIGHT)

faults-work: faults-programs
	VP=$(abspath $(BUILD))/bin/vp python3 -B tests/faults/farm_work.py $(BUILD)/$@ $(FAULTS)

faults-devices: faults-programs
	VP=$(abspath $(BUILD))/bin/vp python3 -B tests/faults/devices.py $(FAULTS)

# 100 machines, three times over. For example: make faults-autoscale FAULTS='--machines 20 --waves 1'.
faults-autoscale: faults-programs
	VP=$(abspath $(BUILD))/bin/vp python3 -B tests/faults/autoscale.py $(FAULTS)

faults-silent-origin: all
	VP=$(abspath $(BUILD))/bin/vp python3 -B tests/faults/silent_origin.py $(FAULTS)

faults-scripts: faults-programs
	VP=$(abspath $(BUILD))/bin/vp python3 -B tests/faults/known_answers.py $(FAULTS)

faults-programs: all
	@tools/install-packages tools/packages/test.txt
	cmake --build $(BUILD) --target witness false_clock nfs-like native_mutating
