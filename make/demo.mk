.PHONY: demo

demo: build
	bin/fabric-lab demo
