# A Debian version. Outside a git checkout it has no suffix.
VERSION ?= 0.4.0~$(shell TZ=UTC git log -1 --date=format-local:%Y%m%d%H%M%S --format=git%cd.%h 2>/dev/null)
PREFIX ?= /usr/local
DIST_DIRECTORY ?= dist

BUILD_RELEASE = CGO_ENABLED=0 go build -trimpath -buildvcs=false \
	-ldflags '-s -w -X norvale.example/fabric/internal/platform/daemon.Version=$(VERSION)'

.PHONY: install dist report-skipped-deployment-tests

install:
	$(BUILD_RELEASE) -o "$(DESTDIR)$(PREFIX)/bin/" ./cmd/...

dist:
	staging=$$(mktemp --directory) && trap 'rm -rf "$$staging"' EXIT && \
		$(BUILD_RELEASE) -o "$$staging/usr/bin/" ./cmd/... && \
		packaging/build-packages "$(VERSION)" "$$(go env GOARCH)" "$$staging" "$(DIST_DIRECTORY)"

test: report-skipped-deployment-tests

report-skipped-deployment-tests:
	@go test -count 1 -v -run '^TestRequirements$$' ./test/deployment | sed -n 's/.*SKIPPED/SKIPPED/p'
