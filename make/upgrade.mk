.PHONY: test-upgrade
RELEASE ?= 9c80b441
RELEASED = $(BUILD)/released-$(RELEASE)

# Builds the last release from the history, and upgrades a working farm from it. Needs root.
test-upgrade: all $(RELEASED)/build/bin/vpd
	@tools/install-packages tools/packages/test.txt
	cmake --build $(BUILD) -j $(JOBS) --target nfs-like
	tests/upgrade/run $(BUILD)/bin $(RELEASED)/build/bin

$(RELEASED)/build/bin/vpd:
	mkdir -p $(RELEASED)
	git archive $(RELEASE) | tar -x -C $(RELEASED)
	$(MAKE) -C $(RELEASED) BUILD=build
