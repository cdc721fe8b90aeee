.PHONY: layouts

# Records the messages' layouts for a new version of a protocol.
layouts: all
	python3 -B tests/layout/layouts.py record $(BUILD)/bin/vpd $(BUILD)/bin/vp
