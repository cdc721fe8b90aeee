.PHONY: package test-tools

package: all
	@tools/install-packages tools/packages/package.txt
	packaging/build-deb $(BUILD)

# The tests that need large outside tools, and that `make test` skips without them.
test-tools: all
	@tools/install-packages tools/packages/package.txt tools/packages/tools-test.txt
	cd tests/e2e && VP=$(abspath $(BUILD))/bin/vp /usr/bin/python3 -B -m unittest -v test_watch test_python_client test_package test_operations
