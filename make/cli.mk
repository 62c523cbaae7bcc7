.PHONY: benchmark-cli benchmark-compiler

# Times every fabricctl command against 2,000 switch processes with the reference state.
benchmark-cli:
	go test ./test/cli -run '^$$' -bench Commands -benchtime 3x -v

# Times the decoding, validation and compilation of one change, and snapshots.
benchmark-compiler:
	go test ./internal/controller/compiler -run '^$$' -bench Change -benchtime 30000x
	go test ./internal/controller/compiler -run '^$$' -bench Snapshot -benchtime 3x
