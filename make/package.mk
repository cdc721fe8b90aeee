.PHONY: package test-tools

package: all
	@tools/install-packages tools/packages/package.txt
	packaging/build-deb $(BUILD)

# The tests that need large outside tools, and that `make test` skips without them.
test-tools: all
	@tools/install-packages tools/packages/package.txt tools/packages/tools-test.txt
	ctest --test-dir $(BUILD) --output-on-failure -R 'e2e_(watch|python_client|package)'
