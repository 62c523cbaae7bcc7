GUEST_IMAGE_DIRECTORY ?= .tools/guest-image

.PHONY: test-libvirt

# Follows docs/cloud-guests.md with a Debian guest, in namespaces with no route out. `make test` follows it with a namespace as the guest.
# Requires root, the packages of .ci/run, and mmdebstrap, qemu-system-x86, qemu-utils, libvirt-daemon-system and libvirt-clients.
test-libvirt: $(GUEST_IMAGE_DIRECTORY)/disk.img download
	go test -count 1 -v -timeout 30m -run '^TestCloudGuestOnLibvirt$$' ./test/deployment -guest-image $(abspath $(GUEST_IMAGE_DIRECTORY))

$(GUEST_IMAGE_DIRECTORY)/disk.img: scripts/build-guest-image
	scripts/build-guest-image $(@D)
