.PHONY: test-debian debian-guest
GUEST ?= $(BUILD)/debian

# The package on Debian 12's kernel, with real NFS, systemd and cgroup v2. See tests/debian/README.md.
# Making the guest needs root. For example: make test-debian DEBIAN='shot locks'.
test-debian: all debian-guest
	@tools/install-packages tools/packages/package.txt
	cmake --build $(BUILD) -j $(JOBS) --target vpd-incompatible
	tests/debian/run --bin $(BUILD)/bin --guest $(GUEST) -j $$(($(JOBS) < 12 ? ($(JOBS) + 2) / 3 : 4)) $(DEBIAN)

debian-guest: $(GUEST)/state

$(GUEST)/disk.img: tests/debian/make-disk tests/debian/packages.txt
	@tools/install-packages tools/packages/debian.txt
	tests/debian/make-disk $(GUEST)

$(GUEST)/state: $(GUEST)/disk.img $(addprefix tests/debian/,make-state qemu.sh inside/boot inside/machines.sh)
	tests/debian/make-state $(GUEST)
