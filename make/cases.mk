.PHONY: cases

# Every case, the long ones too, and then their controls. Needs root. For example: make cases CASES='lost brief'.
cases: all
	@tools/install-packages tools/packages/test.txt
	cmake --build $(BUILD) -j $(JOBS) --target nfs-like
	tests/cases/run --bin $(BUILD)/bin --known $(CASES)
	tests/cases/run --bin $(BUILD)/bin --control $(CASES)
