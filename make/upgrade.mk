.PHONY: test-upgrade
RELEASES ?= 9c80b441 cf83a5f4

# Builds the last releases from the history, and upgrades a working farm from each. Needs root.
test-upgrade: all $(RELEASES:%=$(BUILD)/released-%/build/bin/vpd)
	@tools/install-packages tools/packages/test.txt
	cmake --build $(BUILD) -j $(JOBS) --target nfs-like
	for release in $(RELEASES); do tests/upgrade/run $(BUILD)/bin $(BUILD)/released-$$release/build/bin || exit; done

$(BUILD)/released-%/build/bin/vpd:
	mkdir -p $(BUILD)/released-$*
	git archive $* | tar -x -C $(BUILD)/released-$*
	$(MAKE) -C $(BUILD)/released-$* BUILD=build
