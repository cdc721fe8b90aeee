.PHONY: promises

# Needs root. For example: make promises PROMISES='--seed 7 --rig machines'. See tests/promises/list.md.
promises: all
	@tools/install-packages tools/packages/test.txt
	tests/promises/check --bin $(BUILD)/bin $(PROMISES)
