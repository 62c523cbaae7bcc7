CONSOLE_DIRECTORY := internal/controller/console

.PHONY: lint-console

lint: lint-console

lint-console: $(CONSOLE_DIRECTORY)/node_modules/.package-lock.json
	npm --prefix $(CONSOLE_DIRECTORY) run --silent lint

$(CONSOLE_DIRECTORY)/node_modules/.package-lock.json: $(CONSOLE_DIRECTORY)/package-lock.json
	npm --prefix $(CONSOLE_DIRECTORY) ci --no-audit --no-fund --ignore-scripts
