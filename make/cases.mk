.PHONY: cases kept-night

# Every case, the long ones too, and then their controls. Needs root. For example: make cases CASES='lost brief'.
cases: all
	@tools/install-packages tools/packages/test.txt
	cmake --build $(BUILD) -j $(JOBS) --target nfs-like vpd-incompatible
	tests/cases/run --bin $(BUILD)/bin --known $(CASES)
	tests/cases/run --bin $(BUILD)/bin --control $(CASES)

# Blender frames under `need --keep`, through 30 faults and an upgrade of the whole farm. Needs root.
kept-night:
	$(MAKE) cases CASES=kept-blender-frames-outlast-thirty-faults
