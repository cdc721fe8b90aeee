.PHONY: package

package: all
	@tools/install-packages tools/packages/package.txt
	packaging/build-deb $(BUILD)
